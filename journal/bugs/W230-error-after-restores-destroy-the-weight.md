# W230: an error of 0.96 after restores had destroyed 98% of the weight (not a bug)

**Found by.** A language model's independent check under load, as an untraced lead.

**Symptom.** Five peers of joined weight 777 held 12 after 14 restores. They were current, at an error of 0.96 by that check.

**Cause.** The check divided all mass on the disks by the held weight. Most of the updates' mass was provisional, and meant for
758 of provisional weight, so that target magnified it 65 times. In the run's data directories, the pending mass and the sums together are about 5e-4 of the mixed mass.
In its last estimate, no update counts for more than its own size. Peers that served the check's target would break Same model.

**Fix.** None.

**Test.** `test_peers_that_a_restore_has_left_little_weight_do_not_magnify_an_update`.

**Cost.** None.
