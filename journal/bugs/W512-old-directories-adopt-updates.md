# W512: directories of 0.4 magnified the upgraded side's plain updates (fixed)

**Found by.** An independent tester (a language model), on real processes. 0.5 has it too.

**Symptom.** Six peers with steps and plain updates upgraded from 0.4 in three waves. The final plain updates of the first wave counted 2.4 times, also after all had upgraded, in both mixings.

**Cause.** In a trained swarm, an author replaces a joined model by an adoption, so that a newcomer does not dilute the plain updates. It did that for every entry of the lane `MODEL`, and so for the weight of each old directory.
A plain update therefore kept the divisor of the peers that had upgraded before it.

**Fix.** Only a join adopts: an entry whose author is the peer, or is in the map of joins. An old directory's entries, whose author ids are hashes, add their weight without mass.

Choosing the lane when the entry is saved was rejected, since the peer may not have downloaded the progress by then.

**Limit.** Updates that 0.5 has already magnified stay so, and a new peer that adopts during the rollout keeps its share of the estimate of that time ([W389](W389-incomplete-upgrade.md)).

**Test.** `test_a_plain_update_during_the_rollout_of_a_trained_swarm_counts_by_the_whole_weight`.

**Cost.** None.
