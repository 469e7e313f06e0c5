# W491: `is_published` was true although a new generation had dropped a pending step

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A job left a step unpublished, and the operator published a generation. The next job returned `is_published=True`, and no job counted the step.

**Cause.** The peer switches while it opens, and the trainer ignored the open steps of a checkpoint from another generation. It counted them only if it saw the switch.

**Fix.** It reads their receipts, and counts those in `stale_updates` whose scale is 0 or not exact. The checkpoint also lists a last step that was published, which has an exact scale.

**Test.** `test_a_new_trainer_counts_an_earlier_ones_step_that_a_switch_found_unpublished`.
