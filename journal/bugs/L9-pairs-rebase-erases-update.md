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

**Open.** An update can stay among a few peers for over 5 exchanges. `tests/training/test_rebase.py` shows that for the rule alone.
The trailing estimate can also pass through the value of a spreading update. 2 of 36 simulated runs left a step at 90% and 97% of its receipt.
