# W381: revoking a lost phone marked the phone with its backup as left, without end (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** The running phone was not counted as a member, and every idle peer kept saving and flooding new versions of its join.

**Cause.** Both copies share one join, which has the name of the device that started last. Peers marked it as left because of that name, and the running copy reverted the mark under the same name.

**Fix.** A peer whose join has a revoked name sends the join to its neighbors again, once for each such name. They record the name in its own certificate, which ends the marking.
A copy that is asleep shows as revoked until it connects, since nothing tells others that it still exists.

**Test.** `test_revoking_a_device_leaves_the_running_copy_of_its_directory_a_member`.
