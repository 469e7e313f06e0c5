# P620: steps of zeros count towards a full batch

**Status.** Open.

**Found by.** A run of 2,000 real trainers, which exposed 8 of 30,837 steps.

**Symptom.** A step that waits for a full batch enters a sum with fewer than 8 changes, and counts in `exposed_steps`.

**Cause.** A trainer that resumes after a pause can scale its deferred progress to 0, and submits that. In the run, 79 did so in one round. Such a step counts as an update of its batch.
A member knows how many others change its tensors, but refuses too few only under `hold`. The run did not record which steps were exposed, so it only fits this cause: 7 authors that had never paused, which is the most that one batch can expose, and one that had.

**Options.** Neither was built. Refusing such batches for all steps would never publish a tensor that few phones change. If the trainer submitted no step of zeros, only an application's own and a leaver's would remain.

**Test.** `test_a_step_is_not_added_to_only_six_other_changes` in `tests/protocol/test_first_steps_of_a_fleet.py`, which is expected to fail with a step of zeros.
