# W22: Ctrl-C during a load submitted other peers' progress again

**Found by.** A language model's trial of public bug reports.

**Symptom.** After a KeyboardInterrupt in `step()`, `suspend()` submitted each tensor that had already been loaded.

**Cause.** The model and its origin changed in separate loops. Taking a step from the progress, and keeping it for a
retry, were separate too.

**Fix.** Each write is computed first and is idempotent. It is repeated after an exception, and before the progress is
next read. A step leaves the progress together with being kept for a retry.

**Test.** `tests/training/test_random_sequences.py`, which raises KeyboardInterrupt at lines throughout `step()`.

**Cost.** One more copy of the model during a load.
