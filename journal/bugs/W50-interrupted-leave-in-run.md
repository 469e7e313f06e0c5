# W50: an interrupted `run` blamed a peer for its own kill

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** After SIGTERM during a `leave`, the resumed run had a Progress violation.

**Cause.** The runner killed its peers while other threads still recorded what they saw.

**Fix.** The history is closed before the peers are killed.

**Test.** `tests/testing/test_resumed_runs.py`.

**Cost.** None.
