# W933: steps that are pending during `configure` were not counted as published

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** The fleet's `published_step_count` had 0 of 16 steps that were pending when new settings arrived, and 16 of 16 otherwise. The steps themselves counted in the model.

**Cause.** `Steps.record_outcome` counts a step only if it has the time at which that was saved. New settings and the end of a dormant period replace the engine, which held those times.

**Fix.** They are now `Activity.saved_times`, which outlasts the engine. The same case on real processes counts 16 of 16. The times are not saved, so a step from before a restart is still not counted.

**Test.** `test_a_step_that_is_pending_during_a_change_of_settings_counts_as_published` in `tests/protocol/test_round_period.py`.

**Cost.** None.
