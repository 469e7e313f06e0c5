# W300: a queued step counted 100 times, or when it was 120 rounds old

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Of five pending steps with the weights 1,000, 1,000, 1,000, 1,000 and 10, the fourth moved the model by 100 times its delta. A fourth step that was 120 rounds old counted once a fifth was saved.

**Cause.** To bound the log, it added each step after the fourth to the last entry, which took the weight and the age of the new step.

**Fix.** A saved step is immutable. The log has up to 64, and then raises `StepQueueFullError`. An upload has up to 16, with the greatest of their weights. [The decision](../immutable-steps.md) has the options.

**Test.** `test_steps_that_share_an_upload_count_by_their_weight_over_the_greatest`, `test_a_later_step_does_not_renew_stale_ones` and `test_a_full_queue_refuses_a_step_until_one_is_published_and_loses_none`, in `tests/protocol/test_step_log.py`.

**Cost.** An offline caller can no longer save any number of steps, and each takes memory and disk. A sum in a directory of format 3 gets the greatest weight of its steps, but keeps the age of its last.
