# W154: the stability check started before a delayed recovery

**Found by.** Seed 700112 of the fault search.

**Symptom.** A survivor of a mass kill moved 802 times its limit.

**Cause.** A fault of the check. An owner's disk was destroyed at 106 s, and its neighbors delayed the recovery of its sums by 30 rounds.
The simulator took the swarm as settled at 377 s, and the recovery changed the average at 408 s. Without the mass kill, the same peer fails at the same time.

**Fix.** A swarm is not settled while a decided recovery is delayed. The limits are unchanged.

**Test.** `test_a_swarm_is_not_settled_before_a_lost_owners_sums_are_recovered`, and that seed in `tests/protocol/test_publication.py`, with all of its checks.

**Cost.** None.
