# W402: `is_published` was true, and `stale_updates` 0, although rounds were dropped

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A slow phone's two rounds were both stale, and its job returned `is_published=True`. A step that an earlier job had saved was dropped, and no job counted it.

**Cause.** `is_published` was the result of the peer's suspend, which only says that nothing is pending. A trainer followed only its own last step.

**Fix.** The checkpoint lists the steps whose outcome is unknown, and each trainer reads their receipts. `is_published` needs that no round was dropped. `Trainer.suspend` is False if its progress is.
A step can also be dropped during the suspend, after which the peer answers no call. So the peer keeps its last receipts from the moment at which the suspend finished.

**Rejected.** The peer's counter `stale_steps_dropped`, which lacks the steps that a killed run has dropped, and those of a replaced origin or generation.

A `Client` got those receipts later, in [W1212](W1212-generation-during-suspend.md).

**Test.** `tests/training/test_job_sequences.py`, `test_a_new_trainer_counts_an_earlier_ones_step_that_was_dropped` and `test_a_suspend_whose_last_progress_is_stale_returns_false`.
