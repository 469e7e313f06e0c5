# L510: the upgrade from 0.5 dropped a trainer's deferred progress (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A phone had joined 0.5 with the swarm's trained model and `adopt=False`, and had deferred progress. After its upgrade that progress was gone, with no log line or counter.

**Cause.** 0.5 counted the first branch of such a peer as a change of origin, and the trainer saved that count with the progress. That rule has since been corrected.
The migration replayed the log with the corrected rule, so the peer reported a lower count, and the trainer took its progress for that of another model.

**Fix.** The replay counts as 0.5 did. Pending steps keep the benefit of the corrected rule.

Comparing every field of both releases' replays, for the directories of fleets that were killed under load, showed no other unintended difference.

**Test.** `test_the_origin_change_count_matches_that_in_a_trainers_checkpoint`.

**Cost.** None.
