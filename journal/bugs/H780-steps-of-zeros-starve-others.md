# H780: steps of zeros kept other steps from being published

**Found by.** An independent tester (a language model), on real processes. The fix of [P620](P620-steps-of-zeros-fill-batches.md) caused it.

**Symptom.** Of 40 trainers, 20 saved a step of zeros in every round. The other 20 published nothing in 12 rounds. With 8 such trainers, 3 published nothing, and 12 more fell behind.

**Cause.** Only the reply to an invitation said that a step is 0, so the owner planned its batches with such steps. A batch with fewer than 8 others published only its zeros, whose authors were in it again a round later.

**Fix.** The offer says so too, and the owner fills its batches with the other steps. In both runs, every trainer then published 12 steps.

**Still open.** From the code, `StepWriter` counts steps of zeros when it separates slow trainers from fast ones and draws lenders. A slow step can therefore wait for as long as zeros fill its group.

**Test.** `test_repeated_steps_of_zeros_keep_no_other_step_from_a_full_batch` in `tests/protocol/test_first_steps_of_a_fleet.py`.
