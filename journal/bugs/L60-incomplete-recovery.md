# L60: a second fault leaves a lost owner's sums partly unrecovered (open)

**Found by.** The tests of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner is uninstalled, and one of its members restarts before the recovery. That member's upload is lost.

**Cause.** Neighbors keep their shares with an owner in memory only.

**Fix.** Open. These cases remain:

| Case | Result |
|---|---|
| A neighbor is killed before it has compensated; or it stops or gets new settings before the vote | A member's upload is lost. A gossip partner's exchange counts on one side only. |
| Half of the owner's other members are absent | No decision, since the absent ones may have a later checkpoint. |
| A neighbor runs 0.3 | It keeps no shares. Its upload is lost, and any other share with it cancels the recovery. |

Saving the shares would help only a neighbor that restarts within the 60 rounds for which the others remember their decision.

**Test.** `test_a_member_that_restarts_before_the_recovery_loses_no_update`, expected to fail.

**Cost.** None.
