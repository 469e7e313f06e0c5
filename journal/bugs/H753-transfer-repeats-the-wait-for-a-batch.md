# H753: a transfer of ownership cost a few trainers a whole round

**Found by.** `test_fast_trainers_make_an_update_each_round`, which counted 18 steps in 20 rounds after an unrelated change of its random choices.

**Cause.** Fewer steps than a batch wait a round for others, if the owner knows of enough trainers. An owner of two stripes passed one on 0.9 rounds into that wait, and its successor began it again.

**Fix.** A transfer that is neither urgent nor a relief waits for the block of those steps, for at most two rounds. Only steps that were offered before the transfer became due count.
At first any did, so a trickle of steps postponed it for good (`test_steps_that_keep_waiting_for_others_postpone_a_transfer_only_once`).

**Test.** That test, unchanged, with 3 trainers among 12 phones and steps of 0.25 rounds.
