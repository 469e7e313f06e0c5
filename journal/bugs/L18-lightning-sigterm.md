# L18: Lightning exited on SIGTERM without saving

**Found by.** A language model's independent check of the clients, and a trial of public bug reports.

**Symptom.** 150 steps were lost with the documented signal handler. With `min_epochs`, `interrupt()` did not stop
training.

**Cause.** Lightning raises `SIGTERMException`, and the callback closed without saving after any exception.
`should_stop` waits for `min_epochs` and `min_steps`.

**Fix.** That exception is raised only between batches, so the callback saves. An interrupt suspends both minimums until
`fit()` ends.

**Test.** `tests/training/test_callback_accounting.py`.
