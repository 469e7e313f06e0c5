# L60: a second fault leaves a lost owner's sums partly unrecovered

**Found by.** The tests of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner is uninstalled, and one of its members restarts before the recovery. That member's upload is lost.

**Cause.** Neighbors keep their shares with an owner in memory only.

**Fix.** In part. The neighbors now add up their shares right after the vote, so they are needed for about 3 rounds instead of 34. Each member
then saves its part, and the collector commits the sum to an absent member as a share. At first both kept it only in memory, and a language model's
independent check lost 94% of an update by killing a heavy member and the collector for 2 s. These cases remain:

| Case | Result if the owner never returns |
|---|---|
| A neighbor stops before the vote | A member's upload is lost. A gossip partner's exchange counts on one side only. |
| Half of the owner's other members are absent | No decision, since the absent ones may have a later checkpoint. |
| A neighbor runs 0.3 | It keeps no shares. Its upload is lost, and any other share with it cancels the recovery. |

Saving the shares was not built. A member that restarts misses the batch, so a later one would expose its update to the whole group.

**Test.** `test_a_member_that_restarts_during_the_delay_changes_no_coefficient`, and `tests/protocol/test_recovery_durability.py`.
`test_a_member_that_restarts_before_the_recovery_loses_no_update` is expected to fail.

**Cost.** That of [W100](W100-compensation-absent.md), a record type and a field of `RecordsShare`. Each member writes its part of the owner's stripes once more.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_author_that_stops_during_the_failover_loses_no_update` in `tests/protocol/test_stopped_owner.py`.
