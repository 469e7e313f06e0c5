# W401: the last round of a job was submitted at half its size

**Found by.** An independent tester (a language model), on real processes.

**Cause.** A deferral counted one more interval whenever the norm of the progress had changed. Loading an estimate under the progress changes that norm by rounding.

**Fix.** A job no longer defers ([L400](L400-round-dropped-with-old-progress.md)). For `step()`, a load updates the recorded norm if all progress was already counted.

**Test.** `tests/training/test_job_sequences.py`, and `test_a_load_under_deferred_progress_is_no_further_interval`.

**Cost.** Two passes over the model for each load while progress is deferred.
