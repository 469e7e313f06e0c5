# W1212: `is_published` was true although a generation had dropped the step

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A job's only step waited for a full batch. A generation arrived during the suspend and dropped the step, so the suspend succeeded. The job returned `is_published=True`, and `Trainer.suspend` True.
Without the generation, the job returned False.

**Cause.** The fix of [W402](W402-published-although-dropped.md) looks for a scale of 0 in the receipts from the end of the suspend. A generation leaves the scale of a pending step as it was.

**Fix.** In those receipts, a step of an earlier generation without an exact scale has the scale 0. The next job counts it in `stale_updates` by the same rule. Both runs now return False.

A `Client` had no such receipts, since the process exits after its response to `POST /v1/suspend`. For a `Client`, that response is now 200 with the receipts, whose body earlier releases ignore.
Other HTTP callers still get 204. With a peer of an earlier release, a `Client` still has none.

**Test.** `test_suspend_returns_false_if_a_generation_drops_the_step_meanwhile` in `tests/training/test_generations.py`, for a `Peer` and a `Client`.
