# H680: an upgraded directory's entry waited for another block (fixed)

**Found by.** `test_a_plain_update_during_the_rollout_of_a_trained_swarm_counts_by_the_whole_weight`, once offers were repeated less often.

**Symptom.** A directory's repayment of provisional weight was uploaded, and did not count for 35 rounds. A plain update counted 13/15 in that stripe meanwhile.

**Cause.** The owner of a trained stripe drops a sum with model mass, and expects its author to replace that. An author does so only when its replica changes, and this entry was added after the last change.

**Fix.** In a trained stripe, such an entry has no mass from the start.

**Test.** That test.
