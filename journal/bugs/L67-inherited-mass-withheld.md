# L67: inherited provisional mass waits for destroyed weight

**Found by.** Fixed seed 28 of the fault search, after the fix for L50.

**Symptom.** After two uninstalls, the swarm stayed at an error of 0.72. The mass is on a disk, and in no estimate.

**Cause.** A group of 5/12 of `group_size` or more assumed that other groups held the rest of the weight. It released all inherited mass, and then withheld it as one share for 24.0, of which 23.7 had survived.

**Fix.** A member with provisional mass does that only if it has seen other groups, and they cover that weight together with its own. Otherwise the mass enters in proportion to the weight that has returned. An earlier attempt returned it like a part of a sum, magnified an update 2.1 times, and was undone.

**Test.** `test_inherited_mass_enters_although_a_part_of_its_weight_is_destroyed`, and seed 28 of `test_fixed_seeds_pass_and_cover_every_fault`, which has no exemption any more.

**Cost.** In a swarm of several groups, the release waits for a shuffle that names another one.
