# L16: an interrupt divided the progress

**Found by.** A language model's independent check of the clients.

**Symptom.** Of 210 steps, 105 were saved.

**Cause.** An interval that ended after the interrupt counted as offline, and offline intervals are averaged.

**Fix.** It counts as offline only if the peer cannot mix when the progress is saved.

**Test.** `tests/training/test_interrupted_intervals.py`.
