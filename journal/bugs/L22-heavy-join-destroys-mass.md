# L22: a far heavier peer's join destroyed light peers' mass

**Found.** By a language model's independent check of the API.

**Symptom.** Peers of weight 1e-9 held 1e17, and peers of weight 1e8 joined with 0. The average is 1, and the estimates ended at 0.

**Cause.** A joiner rebased on the group's estimate, which made 1e25 of pending mass. Sums of that size in float64 drop the total mass of 2e8.

**Fix.** A coordinator first fetches the estimate of a joiner with over 4,096 times its group's weight. In each stripe where a tensor of the
group is over 4,096 times as large, the group rebases instead of the joiner. Gossip needs no change, since its share is scaled by the lighter
weight, and in pairs the lighter peer already took the heavier one's estimate. Both peers must be upgraded.

At first this also applied to a stale joiner, and any zero tensor met the second condition. A language model's independent check showed such a
peer replacing a light seed's trained model in one step. A stale joiner now needs 2^40 times the group's weight.

The earlier test also failed for another reason: the oracle does not round a weight of 1e-9 to units. The new one uses a power of two.

**Test.** `test_the_join_of_far_heavier_peers_keeps_the_mass_of_light_ones` in `tests/protocol/test_extreme_values.py`.

**Cost.** Such a joiner sends its model once more before it is admitted.
