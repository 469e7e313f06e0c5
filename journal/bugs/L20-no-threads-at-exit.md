# L20: on Python 3.12.1, nothing was saved at exit

**Found by.** A language model's independent check of the local API.

**Symptom.** `suspend()` from `atexit` raised RuntimeError.

**Cause.** Each call to the peer started a thread, which that version refuses once the main thread has returned.

**Fix.** Such a call runs in the caller's thread.

**Test.** `tests/training/test_failing_calls.py`.

**Cost.** It cannot be interrupted there.
