# L29: a small unpublished update zeroed all deferred progress

**Found by.** A language model's independent check of the clients.

**Symptom.** Saves of 1, 100 and 100 steps around a short cut-off submitted 1, 0 and 0.

**Cause.** Any update that was unpublished at the cut stood for the one update that offline training may be worth.

**Fix.** Only its norm is deducted from the mean of the deferred intervals. `scaled_updates` counts such updates.

**Test.** `tests/training/test_interrupted_intervals.py`.
