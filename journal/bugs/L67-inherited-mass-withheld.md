# L67: inherited provisional mass waits for destroyed weight (open)

**Found by.** Fixed seed 28 of the fault search, after the fix for L50.

**Symptom.** After two uninstalls, the swarm stayed at an error of 0.72. The mass is on a disk, and in no estimate.

**Cause.** A group withholds inherited mass that is meant for more weight than it holds. Here that was 24.0, and 23.7 had survived.

**Fix.** Returning it like a part of a sum passed the seed, but magnified an update 2.1 times, and was undone. Untried: release it only if the group covers the weight, or other groups share it.

**Test.** `test_inherited_mass_enters_although_a_little_of_its_weight_is_destroyed`, expected to fail. The test of the fixed seeds leaves that one check of seed 28 to it.

**Cost.** None.
