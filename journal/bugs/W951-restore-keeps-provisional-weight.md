# W951: a restore during an upgrade left a phone's weight counted twice (fixed)

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [L387](L387-copies-of-an-old-directory.md).

**Symptom.** A phone suspended on 0.4, upgraded before the hosts that held its weight, and was restored from an older backup. Once all had upgraded, the swarm averaged over a weight of 11 instead of 7, until the next generation.
Without the restore it was 7.

**Cause.** The first copy adds provisional weight, and takes it back only once others have brought as much. The restore deleted that open share, and the second copy dropped its own.
The second copy took it over only if it was the later one, and held a different weight.

**Fix.** It now does so in either order, under the first copy's entry id, so only one of the two counts. The rerun on real processes gave 7.

**Cost.** One blob of the model's size on that disk. The repayment has the second copy's estimate, so the mass stays off by the difference of the two estimates, as in L387.

**Test.** `test_the_weight_is_exact_if_the_first_copy_stops_before_it_repays_provisional_weight` in `tests/upgrade/test_rollouts.py`.
