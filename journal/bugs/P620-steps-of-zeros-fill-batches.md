# P620: steps of zeros counted towards a full batch

**Found by.** A run of 2,000 real trainers, which exposed 8 of 30,837 steps.

**Symptom.** A step that waits for a full batch enters a sum with fewer than 8 changes, and counts in `exposed_steps`.

**Cause.** A trainer that resumes after a pause can scale its deferred progress to 0, and submits that. In the run, 79 did so in one round. Such a step counts as an update of its batch.
A member knows how many others change its tensors, but refuses too few only under `hold`. The run did not record which steps were exposed, so it only fits this cause: 7 authors that had never paused, which is the most that one batch can expose, and one that had.

Each of the 8 had one exposed step among 11 to 18, and no step of zeros. All 8 saved a step within 2 seconds of the 79, which was published at 168 seconds. Nothing in the run points to their first steps.

A resumed trainer's step is 0 because the norm of the step with which it was cut off is deducted from the mean of its deferred intervals ([L29](L29-deferred-progress-zeroed.md)). With steps of equal size, that leaves nothing.

**Fix.** Such a trainer now saves only its checkpoint (`test_deferred_progress_that_is_scaled_to_zero_saves_no_step` in `tests/training/test_interrupted_intervals.py`).
A step that is 0 in every stripe is no update to its batch. If the other members are too few, only such steps go on.
Refusing every batch with too few changes of a tensor would never publish one that few phones change, so that still counts in `exposed_steps`.

**Test.** `test_a_step_is_not_added_to_only_six_other_changes` in `tests/protocol/test_first_steps_of_a_fleet.py`.
