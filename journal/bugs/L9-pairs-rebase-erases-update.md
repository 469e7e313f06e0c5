# L9: in pairs, a rebase erased the peer's own update

**Found by.** A language model's independent check of the local API.

**Symptom.** An average of 25 ended at 0 to 21.

**Cause.** In pairs the old estimate contains unmixed updates, which the rebase subtracted.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). In pairs the old estimate is a saved moving average, which lacks
recent updates.

**Test.** `tests/training/test_rebase.py`.

**Later finds.** A language model's check with five trainers and long absences found steps at as little as 44% of their receipts.

| Cause | Fix |
|---|---|
| The trailing estimate had followed a part of an unspread update. | A rebase keeps that part, for up to 5 moves. |
| The estimate that was copied had been diluted by absent peers. | Dilutions are recorded ([L8](L8-oldest-phone-first.md)). |
| A peer rebased again before it mixed. The first rebase had set the trailing estimate to the estimate, and taken its source's dilutions. | The trailing estimate moves by the rebase's delta. A second rebase omits what averaging can explain. |
| The trailing estimate moved in rounds without an exchange, as on a slow link. | It moves only after one. |

**Cost.** In pairs, a rebase writes the estimate twice.

**The last cases,** now fixed. An update could stay in one pair for longer than the trailing estimate lags, which left 4% of it.
A peer now saves the distance that has had 12 rounds to spread, and who was connected by then. The rest counts as a possible dilution.
The rule also worked value by value, so a dense unmixed step counted 1.55 times. It now fixes the dot product with that step too.
See `tests/training/test_rebase_directions.py`. What remains of a partition is [L8](L8-oldest-phone-first.md).
