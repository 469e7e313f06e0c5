# W216: the first steps of each run counted up to 3.7 times their mean

**Found by.** A language model's independent checks of the clients and under load.

**Symptom.** Phones whose data had outgrown their joined weight overshot after every resume, with no fault.

**Cause.** A peer announced its joined weight as its `step_weight` until its first step of the run. Each step was weighed against those.

**Fix.** A step saves the announced weight, and the ratio of the other members' weights to their joined ones, which a peer without a group uses.
A trainer in the peer's process announces its `weight` as soon as that is assigned.

**Still open.** Through `submit_update` or a `Client`, a peer learns of a larger `step_weight` only with the step. If many peers raise theirs in one round, those
steps count too much, once. As in [W27](W27-step-divided-by-idle-peers.md), a receipt is final, and a peer that alone raises its weight must count with it.

**Test.** `test_grown_step_weights_count_after_all_peers_have_restarted` and `test_the_group_counts_a_new_amount_of_data_before_its_first_step`.
`test_step_weights_that_grow_together_without_an_announcement_give_the_mean` is expected to fail.

**Cost.** A last field of `UpdateSaved` and of the snapshot.

**Later fix.** [Labelled shares](../labelled-shares.md) close a part of it. First steps in different blocks still count too much if their peers
announced a far lower `step_weight`. See `test_step_weights_that_grow_together_without_an_announcement_give_the_mean` in
`tests/protocol/test_step_mean.py`.

**Last fix.** The divisor [corrects such announcements](../training-on-labelled-shares.md#the-trainer) by the growth of the steps that it has seen. See
`test_staggered_first_steps_give_the_mean_although_their_announcements_were_far_too_low` in `tests/training/test_cohorts.py`.

**Tried and reverted.** That needs a growth of over 8. Letting any growth of a block's first steps scale the trainers that still announce their joined weight gave the mean at a growth of 1.5 and of 8.
But where one of two phones had really raised its weight to 3, the model then reached 6 instead of 8 (`test_the_next_update_is_weighted_by_the_new_amount_of_data`).
Both cases look the same when the first block is written, and a later block cannot take its excess back. By the formula, `n` first steps in separate blocks count at most 1.6 times
their mean for `n = 3`, and 2.4 times for a large `n`, once. Passing the right `weight` avoids it.

**Replaced.** The threshold of 8 is gone. A step that is saved after a block from its base [counts with at most the weight that was reserved for it](../divisor.md), so the sum is at most the mean at any growth.
The two cases above differ after all: an application announces a weight that it has really raised, and a job no longer announces its count just before it saves. First steps that exceed their announcements therefore scale
the other first announcements, at any factor. See the tests with this id in `tests/protocol/test_announcements.py`. The cost is that a rise of the weight can apply one step later.
