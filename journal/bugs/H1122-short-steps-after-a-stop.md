# H1122: steps are shorter after a trainer restarts with an owner, or becomes dormant (open)

**Found by.** Two testers (language models), on real processes. Both cases are costs of keeping steps from one base within their mean.

## A restart during a failover

**Symptom.** Three trainers published four rounds of steps, and two were killed and restarted in turn. The model moved by 0.94 and 0.98 of the steps' sum in two runs, against 1.00 before the last fix of [W321](W321-trainers-leave-the-divisor.md).

**Cause.** After a failover, the owner adds each new trainer to the weight in the last heartbeat. A restarted trainer is new, although that weight may have it. Without that addition, the same run gives 1.00.
In the simulator, one block of five trainers moves by 5/6 if the owner is one of them and restarts, and by 5/7 if another restarts too. The next block moves by 1. A restart without a failover costs nothing.

**A failed attempt.** A trainer that had saved no step since its restart was never new. Those blocks then moved by 1. But a job that began during a failover took the share of a paused trainer, and their steps counted twice their mean.
The restarted trainer has the same disk in both cases, since the end of the announcement that its last step implies is not saved. Saving it would not show either whether the last heartbeat had counted that trainer.

## A dormant trainer

**Symptom.** Among overlapping trainers, one that its budget made dormant shortened about 3 blocks by its share. If all steps of a round have one base, it is one block: 5/6 among six trainers in the simulator.

**Cause.** Its step has begun, and the trainer submits it if it wakes within K rounds, or in its next run. So its announcement stays, and divides each block with a step whose base it may share.
Overlapping steps from those bases arrive in two blocks, and the cohort of the second also limits the newer bases in it.

**Why it stays.** The others cannot tell a trainer that returns with its step from one that does not. In the simulator, the step did arrive after a dormant period of 8 rounds. Without the announcement, it would add to a mean that is already spent.

**Test.** `test_a_restarted_trainer_that_had_withdrawn_does_not_replace_a_silent_one` fails with the attempt.
`test_a_trainer_that_restarts_with_the_owner_counts_once_in_the_divisor` is expected to fail. Both are in `tests/protocol/test_unseen_announcements.py`.
