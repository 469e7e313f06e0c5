# H544: a dropped step can lack a batch when training ends (open)

**Found by.** Two runs of 1,000 real trainers on starved machines, which left 19 and 8 steps unpublished, and an independent tester (a language model) with one paused peer of 40.

Later runs left 5 steps of 20,000 trainers and 6 of 2,000. The five were on one machine, and saved in the last second of training, so a step that merely misses the last block has the same fate.

**Cause.** A large collection of steps [drops a late member](../block-drafts.md) after 0.1 rounds. It needs a full batch, which the next block provides only if others still train. The step stays saved.

**Attempts.** A member that has been heard gets 0.8 rounds more, so that its whole batch is dropped first. Up to 8 batches, every member gets 0.8 rounds, which fixed the tester's case. A silent one in a larger swarm cannot be told from a phone that has vanished,
and 20,000 phones lose some in every round. Dropping its whole batch each time would delay ten times as many steps.

**Test.** `test_a_short_pause_costs_no_step_its_batch` in `tests/protocol/test_block_drafts.py`, which is expected to fail with the timeout of a large swarm.
