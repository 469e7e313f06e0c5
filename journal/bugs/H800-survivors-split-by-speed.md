# H800: the last trainers of a dawn were split into two groups without a batch

**Found by.** The simulated `dawn`, in which 95% of 200 trainers go silent within 12 rounds. Its p99 latency was 16.2 rounds, where 6.8 was recorded for 0.5.

**Cause.** That p99 is the longest stall of the ten survivors, of which a batch needs eight.

- Survivors of lost batches counted as slow. The vanished trainers still counted as fast, so the owner kept the two groups apart, and neither had eight. Their steps had been uploaded, so none could be lent. In one trace, all ten offers were pending for 6 rounds.
- While a third of the peers vanish in each round, most routes to the owner cross one that has. In one round, 1 peer of 45 had a whole route. The next heartbeat repairs that.

**Fix.** If the fast offers fill no batch, they share one with the slow ones. So do slow steps that have found no lenders for 8 rounds, which could become stale if all fast trainers saved several steps for each block.

**What remains.** The p99 of three seeds is 5.9, 8.5 and 9.0 rounds, from 16.2, 8.9 and 8.3. The first two are 3.4 and 4.8 in 0.5.
A slow step waits at most 3 rounds if slow ones fill a batch, and otherwise 8, against a K of 40. It can still become stale behind another slow trainer's loan that lasts K rounds.

**What did not help.** Repeating offers twice as often or at each heartbeat, and no penalty for a lost batch: the p99 of three seeds stayed between 5 and 14.

**Test.** `test_slow_and_fast_steps_share_a_batch_while_vanished_trainers_still_count` and `test_a_slow_step_is_published_although_no_trainer_can_lend` in `tests/protocol/test_straggler_costs.py`.
