# L22: a far heavier peer's join destroys light peers' mass (open)

**Found.** By a language model's independent check of the API.

**Symptom.** Peers of weight 1e-9 hold 1e17, and peers of weight 1e8 join with 0. The average is 1, and the estimates end at 0.

**Cause.** A joiner rebases on the group's estimate, which makes 1e25 of pending mass. Sums of that size in float64 drop the total mass of 2e8. An error of 1e-3 needs an average that shrinks about 1e13 times.

**Fix.** None was built. Letting the heavier side keep its estimate would not cover a join into a full group, nor gossip. An exact fix needs compensated arithmetic in every record that moves mass.

**Test.** `test_the_join_of_far_heavier_peers_keeps_the_mass_of_light_ones` in `tests/protocol/test_extreme_values.py`, which is expected to fail.
