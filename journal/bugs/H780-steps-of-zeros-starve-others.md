# H780: steps of zeros kept other steps from being published

**Found by.** An independent tester (a language model), on real processes. The fix of [P620](P620-steps-of-zeros-fill-batches.md) caused it.

**Symptom.** Of 40 trainers, 20 saved a step of zeros in every round. The other 20 published nothing in 12 rounds. With 8 such trainers, 3 published nothing, and 12 more fell behind.

**Cause.** Only the reply to an invitation said that a step is 0, so the owner planned its batches with such steps. A batch with fewer than 8 others published only its zeros, whose authors were in it again a round later.

**Fix.** The offer says so too, and the owner fills its batches with the other steps. In both runs, every trainer then published 12 steps.

Zeros also filled the group of slow trainers, which then got no lenders: 3 slow trainers beside 9 with zeros published nothing in 16 rounds. Only the other steps count there now, and each of the 3 published 3.

**Test.** `test_repeated_steps_of_zeros_keep_no_other_step_from_a_full_batch` and `test_a_slow_step_gets_lenders_although_slow_steps_of_zeros_fill_its_group` in `tests/protocol/test_first_steps_of_a_fleet.py`.
