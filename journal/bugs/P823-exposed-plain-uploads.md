# P823: uploads were exposed although enough others updated

**Found by.** Runs on real processes. Without faults, 20,000 peers exposed 119 of 160,000 uploads, and 9 trainers exposed one. With faults, 22,400 peers exposed 3.8%.

| Cause | Evidence | Fix |
|---|---|---|
| The rounding step grows with the swarm. At 20,000, the whole update of the lightest 1.6% is within 2 steps, and so hides no other. A batch with three such members exposes its other 7. | That run had no failed batch, dropped member or retry. 119 is 17 times 7, and the 126 of an earlier run 18 times 7. A model with the run's weights gives 62, and 0 at 2,000 peers. With a coarser tolerance, 100 simulated peers exposed 7, 14, 14 and 0. | Light authors do not count towards the size of a batch. The same four runs expose 0. So do 100 real peers with that tolerance, a fifth of them light, which exposed 41 of 200 uploads before. With log-normal weights, one real run exposed none either way. |
| A batch that had lost three members went on with 7. | Simulated pauses | It is dropped before it is unmasked ([P821](P821-sum-of-seven.md)). |
| An update that missed a collection went up alone after one round, although the owner already had the others' next offers, which waited for their block. | Simulated pauses exposed 3.3% of the uploads of 100 peers, most of them so. | It waits for up to 6 rounds while a full draft runs. |
| In a small swarm, two authors that are a little late leave under 8 after one round. | 9 simulated peers that update at random times of each round | It also waits until the last full block is 3 rounds old. |

**What remains.** Updates that come after all others are published, or while under 8 authors are running, have nothing to hide among ([P1](P1-small-and-unmasked-sums.md)). Nor has the rest of the only batch of a burst that loses three members ([P822](P822-retries-can-be-subtracted.md)).
An update that is tiny for another reason than its weight still hides no other. Each case counts in `exposed_uploads`. The runs of 20,000 and 22,400 were not repeated.

**Wrong guess.** We first took the multiples of 7 for batches that had dropped three starved members.

**Test.** `test_updates_within_the_rounding_noise_do_not_count_towards_a_batch` and `test_a_late_update_waits_for_the_next_ones_of_the_last_block` in `tests/protocol/test_subtraction.py`.

**Cost.** An update that follows a burst alone is published up to 2 rounds later.
