# H86: a doubt that cannot end keeps later ones open

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** A weightless member had an update in doubt with an owner that held a share for an uninstalled member. Each later update that was
in doubt with that owner stayed so, although the estimate had it.

**Cause.** One `ReleaseRequest` covers all doubts with one holder, from the earliest upload on.

**Fix.** Successive requests leave out more of the earlier doubts, and a reply releases only those that its request covered. The messages are unchanged. Doubts about consecutive updates are still one doubt.

**Test.** `tests/protocol/test_merged_doubts.py`.

**Cost.** With several doubts at one holder, a release can take half a round longer for each.
