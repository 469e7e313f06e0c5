# L9: in pairs, a rebase erased the peer's own update

**Found by.** A language model's independent check of the local API.

**Symptom.** An average of 25 ended at 0 to 21.

**Cause.** In pairs the old estimate contains unmixed updates, which the rebase subtracted.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). In pairs the old estimate is a saved moving average, which lacks
recent updates.

**Test.** `tests/training/test_rebase.py`.
