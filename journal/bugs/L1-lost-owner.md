# L1: the loss of an owner's disk loses its members' updates

**Found by.** An earlier check by a language model.

**Symptom.** Uninstalling 12 owners among 96 peers removed 1.8% of the other peers' acknowledged update mass. While an owner
was only stopped, that mass was missing until it returned.

**Cause.** A member deleted an upload when the owner had summed it. Until the publish arrived, the sum was the only copy. What
is lost is all that the owner received less all that it delivered, so no member can compute its part alone: every neighbor of
the owner must reverse the same round, or none.

**Fix.** Neighbors keep their shares until the owner confirms a checkpoint. If it vanishes, its members vote on one checkpoint,
add up all later shares, and compensate their parts of the total.
[L60](L60-incomplete-recovery.md) has the cases that remain. In the first version, each neighbor compensated its own shares, which caused [W100](W100-compensation-absent.md) and
[W101](W101-successor-reads-compensation.md).

**Test.** `tests/protocol/test_uninstalls.py`, `test_sum_recovery.py`, `tests/model/test_recovery_model.py` and
`tests/simulation/test_owner_loss_search.py`.

**Cost.** Among 96 simulated peers, control traffic rose from 29 to 39 kB a peer and round, which is 0.1% of all bytes at 5M parameters.
The recovery modules take 3% of a profiled simulation. With 10 peers that all train, the kept shares peaked at 2.6 bytes a parameter
of memory. Nothing is written until a recovery, which saves each compensation and keeps it while the owner is absent, or forever.

## Attempts that failed

A language model's independent check found four of these in the first version.

| Attempt | Result |
|---|---|
| Compensate as soon as the vote ends | After a short outage, the compensations and the returning sum reached different groups. Published updates counted -0.2 to -0.35 times in three of four rolling upgrades. Hence the delay of 30 rounds. |
| No delay if the *connected* swarm is one group | The same in a partition, when a member changed sides. The group must now have every known peer. |
| A leaver reverts its publishes before the delay ends | That removed updates which their members had not recovered yet. |
| Revert a publish unless every member has it | One slow member made all revert it, which erased the published updates of the owner and of a leaver: 0.05 instead of 0.84. See [L61](L61-publish-misses-minority.md). |
| A handover waits for the vote | `suspend` took 30 s beside a paused gossip partner, and timed out. |
| Upload a recovered step like a refund | After the heavy peers had stopped, it moved the model 16 times too far. It is now withheld like any other. |
| No delay with `hold` | After one restart of an owner, updates counted 0.25 times until the next full batch. |
| No delay in a partition of the only group | On real processes, an update counted down to -0.57 times until the partition healed. That was not traced. |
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
