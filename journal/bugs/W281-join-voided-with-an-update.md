# W281: replacing a copy's update took joins out of the divisor (partly fixed)

**Found by.** The fault search, in 2 of 130 seeds with copied disks.

**Symptom.** An estimate counted updates 0.08 or 0.25 times, or lost all of them when the only join dropped out, until the authors had sent the joins again.

**Cause.** Retries that doubt the same accounts shared one tentative sum, joins and updates alike. A longer entry of the original disk replaced that sum.

**Fix.** Joins have a tentative sum of their own.

**Still open.** A returning owner can void a sum of joins, as in [L102](L102-return-erases-unread-upload.md). If a join's author is gone by then, its weight stays out of the divisor.
A sum for each join would cost every peer a stripe for each.

**Test.** `tests/protocol/test_tentative_joins.py`.
