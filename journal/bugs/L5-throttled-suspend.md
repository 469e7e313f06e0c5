# L5: a throttled suspend saved no steps

**Found by.** An earlier check, recorded in the docs.

**Symptom.** `suspend()` returned True without the steps that had missed a burst.

**Cause.** A checkpoint could be saved only with an update, which a throttled peer refuses.

**Fix.** `save_checkpoint` saves one alone. The steps are deferred progress in it.

**Test.** `tests/training/test_failing_calls.py`.

**Cost.** One write from the reserve. Like all deferred progress, the steps are dropped and counted if they are stale at
the next run.
