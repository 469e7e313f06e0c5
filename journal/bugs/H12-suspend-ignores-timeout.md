# H12: suspend ignored its timeout

**Found by.** A language model's independent check of the clients.

**Symptom.** `suspend(timeout_s=2)` took 30 s on a paused peer.

**Cause.** Calls that save progress were never abandoned.

**Fix.** A call to another process ends 0.8 s after the timeout, or after another `interrupt()`.

**Test.** `tests/training/test_failing_calls.py`.
