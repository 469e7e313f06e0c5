# L1: the loss of an owner's disk loses its members' updates

**Found by.** An earlier check by a language model.

**Symptom.** Uninstalling 12 owners among 96 peers removed 1.8% of the other peers' acknowledged update mass. While an owner
was only stopped, that mass was missing until it returned.

**Cause.** A member deleted an upload when the owner had summed it. Until the publish arrived, the sum was the only copy. What
is lost is all that the owner received less all that it delivered, so no member can compute its part alone: every neighbor of
the owner must reverse the same round, or none.

**Fix.** Neighbors keep their shares until the owner confirms a checkpoint. If it vanishes, its members vote on one checkpoint,
and all neighbors compensate their later shares ([architecture](../../docs/architecture.md#recovering-a-lost-owners-sums)).
[L60](L60-incomplete-recovery.md) has the cases that remain. The fix caused [W100](W100-compensation-absent.md) and
[W101](W101-successor-reads-compensation.md).

**Test.** `tests/protocol/test_uninstalls.py`, `test_sum_recovery.py`, `tests/model/test_recovery_model.py` and
`tests/simulation/test_owner_loss_search.py`.

**Cost.** Small reports, and about two rounds of coded shares in each peer's memory. A recovery saves each reverted share, and
keeps it on disk while the owner is absent.

## Attempts that failed

| Attempt | Result |
|---|---|
| Compensate as soon as the vote ends | After a short outage, the compensations and the returning sum reached different groups. Published updates counted -0.2 to -0.35 times in three of four rolling upgrades. Hence the delay of 30 rounds. |
| No delay if the *connected* swarm is one group | The same in a partition, when a member changed sides. The group must now have every known peer. |
| A leaver reverts its publishes before the delay ends | That removed updates which their members had not recovered yet. |
| Ask only witnesses that have not voted | A gossip partner never heard the decision, and updates counted 0.5 and 1.5 times. |

Prototypes, with the owner uninstalled at 44 moments:

| Design | Wrong, one group | Wrong, three groups | Failed seeds of 50 with a dominant peer |
|---|---|---|---|
| No recovery | 34 | 34 | 0 |
| A standby copies the sum, and charges it to the owner | 4 | 4 | 6, magnified up to 1.86 times |
| Each member takes its upload back, and charges it to the owner | 0 | 18, from 0.36 to 1.62 | 7, up to 1.97 |
| A majority reverses the round | 0 | 0 | 2, up to 1.97 |

## Rejected

| Option | Reason |
|---|---|
| Send the compensation as an ordinary share | An owner that was only stopped would read an unmasked update. |
| A standby | It misses shares in transit, unless cursors and outboxes are replicated synchronously. |
| Reverse only after the departure timeout | 360 rounds miss the convergence bound. |
