# H51: `close()` waited for a silent peer after `suspend()`

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** After `suspend(timeout_s=2)`, leaving the block took until 30 s if the loop had recorded metrics.

**Cause.** `close()` waited for the call that `suspend()` had abandoned.

**Fix.** `suspend()` sends the metrics within its timeout, and a later `close()` does not.

**Test.** `tests/training/test_failing_calls.py`.
