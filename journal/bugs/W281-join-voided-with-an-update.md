# W281: replacing a copy's update took joins out of the divisor

**Found by.** The fault search, in 2 of 130 seeds with copied disks.

**Symptom.** An estimate counted updates 0.08 or 0.25 times, or lost all of them when the only join dropped out, until the authors had sent the joins again.

**Cause.** Retries that doubt the same accounts shared one tentative sum, joins and updates alike. A longer entry of the original disk replaced that sum.

**Fix.** Joins have a tentative sum of their own.

A returning owner can still void a sum of joins, as in [L102](L102-return-erases-unread-upload.md). An update that is uploaded before its author's join is final therefore
names that weight in `SumHeader.open_joins`, and the divisor of the updates has it while the join is missing. The void then moves no update's coefficient.
The joined models keep their own divisor, since a weight without its model would shrink their average.

| Rejected | Reason |
|---|---|
| A sum for each join | It would cost every peer a stripe for each. |
| Updates wait until the join is final | They would wait for good if the owner was destroyed. |
| The weight comes from the map of joins | Equal replicas would differ while that spreads, and a copy's updates have another id. |

**Test.** `tests/protocol/test_tentative_joins.py`.
