# Independent check of the promises

This is a model-run check: a language model that wrote none of the code listed the promises, wrote its own harness, and
ran it on real processes on one overloaded machine (load average 45 to 440 on 32 cores). The harness uses only `Peer`,
`Client`, `Cluster`, `read_holdings` and the command line, shares no code with `pushsum.scenarios`, and is not part of this
repository.

## Method

Client threads submit updates, retry them by id, repeat some that succeeded, and read estimates while faults are injected.
Every call and result is recorded, and the target is computed from the receipts in extended precision. Each case checks:

- that every audit balances, and that its joined and departed weights match the starts and the destroyed disks;
- that the worst tensor of the worst peer is within 1e-3 by round 60, and stays there for 12 more rounds in most cases;
- that every receipt can be read back, and that `update_count` equals the number of distinct receipts;
- that the stopped disks, with the lost ones, hold the receipts' weight to 1e-9 and their mass to 1e-12;
- that no honest restart counts as a rollback, no current estimate exceeds 20 times the largest model or target value,
  and no log has a traceback.

Each case ran with `mixing="pairs"` and with `"groups"`, at rounds of 0.1 to 0.5 s: kills, pauses, long partitions,
destroyed and empty disks, copies restored (taken stopped and running, witnesses up and down), clones, whole-swarm restarts,
leave, suspend and adopt under load, K of 4, 5 and 40, slow, only-slow and dial-only peers, swarms of 1, 2, 3 and 24,
weights spanning 1,000x, tensor scales from 1e-24 to 1e25, zero and constant models, a zero target, and updates of 1e-25 to
1e6. Models of 1.2M and 5M parameters ran with default mixing. 45 short programs of the kind that a first-time user
writes also ran. Not checked: 1,000 peers, power loss, failing disks, certificates and the trainer.

Two checks changed after the first pass. The error may cross 1e-3 again before round 60, because the promise is about the
last crossing; it rose to 1.5e-3 for one round. Tensors below 1e-27 moved into a program of their own (finding 8).

## Promises

| Promise | Result |
|---|---|
| Conservation | Weight was exact in every case. Mass drift was at most 1e-14, except 5e-12 once under finding 6. |
| Saved; a retry applies once | Held through kills and restarts. Findings 9 and 13 concern copied disks. |
| Convergence | At most 35 rounds with fast or mixed peers; 52 and 53 for groups after a 1e6 update and its reverse; 86 to 99 with only slow peers, down from about 300 before findings 6 and 7 were fixed. Findings 8, 11 and 14. |
| Staleness | Old shares were limited and counted, and old bases refused. Findings 2 and 10. |
| Progress | Peers mixed while others were paused, split sides converged alone and reconciled, and the first peer could go. Findings 3 and 7. |
| Old disks are detected, and honest restarts are not | Held: one rollback for each restore or clone, and none otherwise. |
| `leave` and `suspend` hand over everything | Held. A share in doubt with a destroyed peer blocks `leave`, as documented. |

## Findings

| | Finding | State |
|---|---|---|
| 1 | Opening returned before any peer knew of the join. A peer destroyed at once was missing from the audit, and the first peer could suspend with all its weight. | Fixed, rechecked |
| 2 | A `base` 3K rounds old was accepted just after a restart. | Fixed, rechecked |
| 3 | A listener with only dial-only partners could not leave. | Fixed, rechecked |
| 4 | Summed holdings missed shares in flight, in 5 of 12 stops. | Fixed, rechecked |
| 5 | `Cluster.suspend_peer` and `leave_peer` sometimes log a harmless traceback about the signal wakeup descriptor. | Fixed, rechecked |
| 6 | A former leaf divided updates by its tiny weight: current estimates of 4.7e6 where the true values were about 5. | Fixed, rechecked |
| 7 | Slow peers that had marked each other as leaves stayed apart for 170 rounds. | Fixed, rechecked |
| 8 | A tensor below about 1e-27 never converges. | Documented |
| 9 | After a restore, a retry of an update that had already mixed applies again. | Documented |
| 10 | A peer that was off for over K rounds and reaches nobody reports its estimate as current. | Documented |
| 11 | Caused by the fix of 6: a former leaf's update stayed pending for ever in a swarm that agreed. All peers were current at 2.0, and the target was 4.0. | Fixed, rechecked |
| 12 | On a leaf, `wait_for_estimate(mixed_after=...)` returned an estimate with none of that update in it. | Documented |
| 13 | Found by a scenario run and reproduced here: an original that loses a fork to its clone loses the updates that it saved after the copy, but keeps their receipts. | Fixed, rechecked |
| 14 | With one slow listener and otherwise dial-only peers, convergence takes 112 to 156 rounds. | Documented |

The last full pass, of 80 cases, came after the fixes of 1 to 7 and before those of 11 and 13. Seven cases failed: six on
finding 5, and one on finding 14, against the 120 rounds that this case allows. After each of the two later fixes, its
reproduction and 14 and 11 related cases ran, and only finding 5 recurred. One program, in which the only fast peer leaves
two slow ones, timed out once before the fix of 11 and passed five times out of five after it; that timeout was not
diagnosed separately.

The worst findings, 6 and 11, left the weight exact. Finding 6 showed only in the estimates read during the faults, and 11
only with a single update after the swarm had gone quiet; a check of the final state under steady load sees neither.

## After the last fixes

The harness ran again at fec43a2 and found two more things. A peer just past the staleness limit pushed with no limit after
one pull, which was fixed. And summed disks were off by 4e-6 in groups: a stripe was between commit and credit, and the
audit, which showed only weight in flight, gave no sign of it. The audit now counts such shares, and the harness waits for
that count to be zero, as it did for the weight; its bound of 1e-12 is unchanged. The protocol's author made that change.

At bf4cf83, the last change to the protocol, 125 of 127 cases and programs passed. The two that failed are findings 12
and 14 (124 rounds), which [guarantees](../docs/guarantees.md) states as limits.

Two test changes were read by someone other than their authors, and accepted. The scenario checker keeps a clone open when
its original is lost; the balance must still match exactly. The trainer's rebase test on real peers became an exact
deterministic test and a bounded real one, because a stale peer may send limited shares before it rebases.
