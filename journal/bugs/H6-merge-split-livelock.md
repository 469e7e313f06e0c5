# H6: groups merged and split without end

**Found by.** The simulator's fault search; see [saturated links](../saturated-links.md#the-merge-and-split-livelock).

**Symptom.** With `group_size=3`, a group that lacked weight for one member merged, split and merged again.

**Cause.** The merged group split after one timeout. If the member that needed the weight arrived later, it joined a half that was too light.

**Fix.** The other members of the merging group report `awaits_member` until that member has arrived, for at most 16 rounds. No split happens meanwhile.

**Test.** `test_merges_and_splits_end_if_the_member_that_needs_weight_follows_each_merge_over_a_timeout_late`.

**Cost.** One field in `Member`. If the awaited member stops, the split is 16 rounds late. A coordinator of release 0.3 ignores the field.
A member whose every report takes longer than the timeout is still dropped from each group, which then splits.
