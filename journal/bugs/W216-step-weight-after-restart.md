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
`test_staggered_first_steps_give_the_mean_although_their_announcements_were_too_low` in `tests/training/test_cohorts.py`.

That needed a growth of over 8, so that data which had only grown was not taken for another unit. Below 8, the growth of a block's *first* steps now scales the
trainers that still announce their joined weight. Three first steps of 1, 2 and 3 in different rounds then give 2 at a growth of 1.5 and of 8; before, both cases failed the test.
At the first block nobody can know whether the others will grow too. If only one phone has, its first step now counts as little as its announcement would, which is the harmless error.
A peer that has announced nothing, or a weight of its own that is too low, is still not corrected.
