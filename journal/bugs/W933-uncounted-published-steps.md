# W933: steps that are pending during `configure` are not counted as published (open)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** The fleet's `published_step_count` had 0 of 16 steps that were pending when new settings arrived, and 16 of 16 otherwise. The steps themselves count in the model.

**Cause.** `Steps.record_outcome` counts a step only if `Steps._saved_times` has it. New settings and the end of a dormant period replace the engine, and with it that map.

**Fix.** Not tried. The map belongs in `Activity`, which outlasts the engine.

**Test.** `test_a_step_that_is_pending_during_a_change_of_settings_counts_as_published`, which is expected to fail.
