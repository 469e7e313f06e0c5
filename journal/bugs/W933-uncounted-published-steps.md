# W933: steps that are pending during `configure` or a restart were not counted as published

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** The fleet's `published_step_count` had 0 of 16 steps that were pending when new settings arrived, and 16 of 16 otherwise. The steps themselves counted in the model.

**Cause.** `Steps.record_outcome` counts a step only if it has the time at which that was saved. New settings and the end of a dormant period replace the engine, which held those times.

**Fix.** They are now `Activity.saved_times`, which outlasts the engine. The same case on real processes counts 16 of 16. 
A restart lost those times too. A run now adds the pending steps of its own peer id, so a copied directory does not count its original's. On real processes, 4 of 4 steps that were pending at a kill count, against 0.
Their latency counts from the restart. From the save, one step that has waited overnight would hide thousands of others in the mean.

**Test.** `test_a_step_that_is_pending_during_a_change_of_settings_counts_as_published` in `tests/protocol/test_round_period.py`, and `test_a_step_from_before_a_restart_counts_once` in `tests/metrics/test_step_counts.py`.

**Cost.** None.
