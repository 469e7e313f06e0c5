# H41: a trainer stayed interrupted under a new budget

**Found by.** A language model's independent check of the clients.

**Symptom.** After its peer restarted with a new budget, `is_interrupted` stayed true.

**Cause.** It read a cached status, which an interrupted trainer never refreshed.

**Fix.** A spent budget is confirmed with the peer.

**Test.** `tests/training/test_failing_calls.py`.
