# H11: every join raised after a large offline step

**Found by.** A language model's independent check of the clients.

**Symptom.** `join` raised `InvalidInputError` until the step was K rounds old.

**Cause.** The constructor submitted the deferred step again, and its refusal left the checkpoint as it was.

**Fix.** The constructor logs the refusal, counts it in `diverged_updates` and continues.

**Test.** `tests/training/test_failing_calls.py`.
