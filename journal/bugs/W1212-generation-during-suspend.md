# W1212: `is_published` was true although a generation had dropped the step (open for a `Client`)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A job's only step waited for a full batch. A generation arrived during the suspend and dropped the step, so the suspend succeeded. The job returned `is_published=True`, and `Trainer.suspend` True.
Without the generation, the job returned False.

**Cause.** The fix of [W402](W402-published-although-dropped.md) looks for a scale of 0 in the receipts from the end of the suspend. A generation leaves the scale of a pending step as it was.

**Fix.** In those receipts, a step of an earlier generation without an exact scale has the scale 0. The next job counts it in `stale_updates` by the same rule. Both runs now return False.

**Open.** A `Client` has no such receipts: the response to `POST /v1/suspend` is 204, and the process then exits. A header on that response could carry them, and was not tried. The next trainer counts the step.

**Test.** `test_suspend_returns_false_if_a_generation_drops_the_step_meanwhile` in `tests/training/test_generations.py`, which is expected to fail for a `Client`.
