# L9: in pairs, a rebase erased the peer's own update

**Found by.** A language model's independent check of the local API.

**Symptom.** An average of 25 ended at 0 to 21.

**Cause.** In pairs the old estimate contains unmixed updates, which the rebase subtracted.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). In pairs the old estimate is a saved moving average, which lacks
recent updates.

**Test.** `tests/training/test_rebase.py`.

**Open.** In pairs, a language model's check with five trainers and long absences found a few of about 350 steps below
95% of their receipts, in 7 of 8 runs. A rebase now also keeps the part of an unspread update that the trailing estimate
has followed for up to 5 rounds. After that, 3 of 6 runs still had up to three such steps, the lowest at 44%. Their cause
was not traced. `tests/training/test_rebase.py` shows one case that remains: an update that stays unspread for longer.

Dilutions by absent peers are now recorded ([L8](L8-oldest-phone-first.md)). With that rule for short absences alone, 1 of
20 simulated runs of continuous training in pairs left a step at 92% of its receipt.
