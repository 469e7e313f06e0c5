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

## Second check, at ed03eaf

This is an independent check by a reader who did not write the code, again a language model. It read the test changes since
c9d4db7, and ran the first harness with 52 more cases on 8 cores. The new cases cover one listener with 15 or 80 dial-only
peers, stale peers that return (killed, paused, heavy, slow, or paused in an exchange), a debtor that holds stale mass, copies
of copies, ten restarts in isolation, `mixed_after` on slow peers, `leave` with a share in doubt at either end, and
directories written by c9d4db7. It did not check 1,000 peers, power loss, failing disks, certificates, the trainer, swarms of
mixed versions, or a leaver with over 4,096 join records.

**176 of 179 cases and programs passed at ed03eaf:** 126 of the 127 old ones, and 50 of the 52 new ones. Each ran once on that
commit. The cases recorded 30,055 acknowledged updates and 311 audits.

| Promise (design, README and guarantees) | Result |
|---|---|
| Weight is exact, and mass is conserved to 1e-12 | Held. Every audit balanced, and mass drift was at most 4e-16. |
| Saved; a retry applies once | Held. |
| Within 1e-3 in 60 rounds, and it stays there | At most 29 rounds with a fast listener, and 41 and 56 after a 1e6 update and its reverse. Only slow peers took 92 and 129. Findings 14 and 18. |
| Old shares are limited and counted, never replace newer state, and old bases are refused | Held after the fix of 15. Finding 19. |
| Paused or slow peers cause only retries, and split groups reconcile | Held. Each of 15 dial-only peers mixed within 6 rounds. Findings 16 and 18. |
| Copies roll back, honest restarts do not, and an empty disk is a new peer | Held. A copy that is overwritten before it pays leaves exactly its resumed mass as a surplus, as documented. |
| `leave` and `suspend` hand over everything, or time out with the disk intact | Held, also for a debtor with stale mass. A blocked `leave` named the absent peer, and succeeded when it returned. |
| `mixed_after` waits for a mix | Held. Finding 17. |
| Old directories open whole | Held. Directories with a debt, stale mass and open shares had bit-identical holdings, and converged. 3,835 simulated disks (227 with debts, 622 with stale mass) replayed to identical states. |

| | Finding | State |
|---|---|---|
| 14 | One slow listener among dial-only peers took 123 rounds in pairs, against the case's 120, and 104 in groups. | **Failed at ed03eaf.** Documented |
| 15 | A peer that was paused for over K rounds counted a buffered Commit, Withdraw or group result as a fresh mix. It served 1.0 as current where the target was 42, and its shares were not limited. c9d4db7 does the same. | Fixed, rechecked |
| 16 | A regression to finding 6: two cut-off leaves served current estimates of 1,126 where the true values were about 4, after 35 rounds. | Delayed, not removed: it passes for partitions of 80 and 90 rounds. Longer ones are a documented limit |
| 17 | On a leaf among 12 peers, the estimate after `mixed_after` had moved by 0.8% of the update's final effect in one run, and by -51% in another. The donor had mixed, but not with that update. The negative value is probably rounding error from coding a large update; that was not confirmed. | **Failed at ed03eaf.** Documented, except the overshoot |
| 18 | With 80 dial-only peers on one listener, 3 did not mix in 200 rounds of 0.1 s, and the error was 0.018 after 1,000. The listener closes idle connections above 40, and its waitlist skips closed ones. The audit balanced, but the case timed out before it compared mass. | **Failed at ed03eaf.** Documented |
| 19 | A returned peer became current at 15, on its way from 1 to 63; the case requires a quarter of the target. Catching up counts shares whatever their weight. | Failed at 2a0be09 and passed at ed03eaf by chance. Documented |
| 20 | `InstallmentReleased` now selects held mass by its sign, within disk format 1. By reading, c9d4db7 would misapply such a log without an error. | Documented in the changelog |

Two failures in earlier runs were the harness's own. One case killed a peer while a share was committed to it, and the
expected target omitted that share: the missing weight equalled the audit's `in_doubt_weight`. That case is unchanged. And
a new case expected an overwritten copy's debt to be paid. It now expects exactly the documented surplus, at the same tolerance.
A second reader checked that correction against the guarantee.

### Changes to tests and checks

| Change | Verdict |
|---|---|
| 1c9382e, the checker's chain of starts | As strict, and it relies less on the peer's own state. |
| 5b309b1, no audit exemption | Stricter. |
| 412adb2, which copy is older | Sound. A copy that is ahead of its destroyed source looks to every witness like an honest restart whose older clone spent and was lost, and that must not roll back. With rollbacks disabled, the new rule flags 589 of 1,200 harsh seeds, including all 579 that the old rule flags. It is not exact: it counts undecoded payloads, which advance no sequence number, and still exempts a copy that is behind but has an earlier wall clock. 4,000 seeds ended with no such copy. |
| 97af89c, soak limits | Stricter. 3eed722 raised the new limit on memory growth from 8 to 10 MB, for measured growth that is by design; no recorded run had failed it. |
| 2a0be09, two tests | Both fail without their fixes. The deadline for merging pending mass grew from 150 to 250 rounds, which is looser, and follows from the delay in finding 16. The other test's 10 rounds to catch up are justified: it needs over 6. |
| 40a8a6a, the lost-reply test | Stricter: it now fails without the fix of ed03eaf, and passes with it. |
| The harness waits for no share in flight | Legitimate, since one directory's holdings exclude such shares and a stripe has mass but no weight. But it left that state unchecked. The harness now also compares the joint holdings of all directories at every stop, with no wait. They matched at all 7 stops with a share in flight. |

## Third check, of persistent groups, at 6ac603b

A language model that wrote none of the code ran this check; it is not a human review. Its harness is new, is not part of
this repository, and shares nothing with the oracle or the simulator. It uses `Cluster`, `Client`, `Peer`, `read_holdings`,
the audit and the NAT lab.

### Method

Every join and update has its own coordinates in each quarter of the model, so its coefficient can be read from any estimate.
Clients submit, retry and repeat updates, and read estimates, while faults are injected. An audit runs every 2 s. The expected
mass comes from the receipts, in extended precision. Three controls with a falsified record each failed the expected checks.

The 60 cases have 1 to 24 processes, mostly with 131,072 parameters (4 stripes; one has 32) and rounds of 0.5 s, in up to five
groups. They cover kills, pauses, sleep beyond K, offline restarts, partitions, uninstalls, mass suspension, leave, restored and
cloned disks, slow and dial-only peers, weights spanning 1,000x, NAT, and directories of 0.1 that were killed under load. The
fault schedules are seeded, but peers' random choices and timing are not. Not checked: 1,000 peers, power loss, failing disks,
the departure timeout, certificates and the trainer. Sleep is SIGSTOP, not a system suspend.

### Results

**54 of 60 cases passed at 6ac603b**, with 9,832 updates, 59,361 estimates, 1,165 audits and 1,223 faults and recoveries.

| Promise | Check | Result at 6ac603b |
|---|---|---|
| Conservation | Audits balance; nothing is departed unless a disk is lost; disks hold the receipts' mass to 1e-12, except after a restore; only copies roll back | Every audit balanced, and mass drift was at most 2e-16. Finding 26. |
| Saved | Receipts, checkpoints and update counts survive; a retry returns the first receipt | Held, over 1,426 repeats. |
| Convergence | The worst tensor is within 1e-3 by round 60, and stays there for 12 rounds | Final errors were at most 5.2e-4. Finding 25. |
| Staleness | Old bases are refused; stale mass is counted; an old update keeps a quarter of its target coefficient | All 12 old bases were refused. Finding 24. |
| Progress | An update reaches every peer of a connected set in 60 rounds; handovers finish | At most 9 rounds in 58 probes. Finding 25. |
| Same model | No coefficient in a current estimate exceeds 1.1 | Findings 22 and 23. With equal weights, this bound is far above the target. |
| Current | An isolated peer is not current; a returned one is current only with the updates that it missed | Held, over 1,773 isolated reads. |

| | Finding | State |
|---|---|---|
| 21 | A last peer whose partners had all left, reopened with its seeds, was never current and never applied its updates. | Fixed, rechecked |
| 22 | With weights spanning 1,000x, kills and pauses made an update count 1.46 and 1.18 times in a stripe. At 6589910 the worst were 7.3, after an owner restarted; 3.1, for a peer with 5% of the weight; and 1.8, with only suspension and return. | Two cases failed. Both pass in the [fourth check](#fourth-check-at-f6c8fe7), but see finding 30 |
| 23 | After an upgrade, current peers served an update 3.7 times. The excess was in a migrated estimate before it was current. | Failed. Fixed, rechecked twice |
| 24 | After a heavy stale peer returned, a peer that never went away was current with an old update at 0.14 in one stripe, against a target of 0.63. At 5817bc6 the value, 0.106, equalled the plain weighted average of a light group and the stale state. | Failed in all three runs. Fixed, rechecked twice. The floor is the checker's reading of "never silently replaces newer state" |
| 25 | After kills, pauses and suspensions, a group of three dial-only peers stayed apart from the other six peers for about 55 rounds. All were connected and current, at an error of 0.36. They converged in round 62. | Failed in one of three runs. [Fixed](#after-the-check); it has not recurred |
| 26 | Just after a leave, with a fellow member paused, one audit counted a weight of 1 as departed, although no disk was lost. The next audit and the disks were exact. | Failed in one of three runs. [An inferred cause is fixed](#after-the-check); it has not recurred |

### Every run

The machine's load average was 23 to 350, on 32 cores.

| Commit | Cores | Passed | Failures |
|---|---|---|---|
| 6589910 | 3 | 0 of 6 | An exception in the harness. |
| 6589910 | 3 | 49 of 58 | 21, 22 (four cases), 23, 24, and two harness faults. |
| 8fbcc69 | 3 | 3 of 4 | 22 (1.14). This ran the two corrected cases and two new ones. |
| 5817bc6 | 14 | 57 of 60 | 22 (1.23 and 1.16), 24. |
| 6ac603b | 14 | 54 of 60 | 22 (two cases), 23, 24, 25, 26. |

Of the two harness faults, one case destroyed every public peer and then expected a join; it now keeps one. And the progress
check required equal coefficients in different stripes, although an absent member keeps its part of the stripes whose owners
still counted it. It now compares peers stripe by stripe, with the same bounds. A [second reader](second-reading.md) has checked these corrections.

### After the check

The protocol's author traced two findings and reran the unchanged harness at 620df67: **56 of 60 passed**.

- Finding 25: a peer was paused for 9.6 s while a reply was due, and took that as the reply's duration. One unfinished exchange
  then blocked its stripe for three times as long. A ping likewise raised every timeout, from 2 to 38 s in the simulator. Both
  measurements now exclude the peer's own pause.
- Finding 26, inferred and not reproduced: the audit read the successor before the handover and the leaver after it. An audit
  during which departed weight returns is now marked provisional.
- Findings 22 (1.15 and 1.66) and 23 (3.2) recurred. 24, 25 and 26 did not; nothing was changed for 24.
- **New, not traced:** in `uninstalls_weights`, an update that was saved over 12 rounds after the last uninstall was off by 0.24
  of its size on the live disks. All disks together, the removed ones included, were exact.

At 3adcad7, after the last change to the protocol, the same four cases failed: **56 of 60 passed**. Finding 22 was 1.21 and 1.58,
and finding 23 was 2.2. `uninstalls_weights` had 12 updates off on the live disks, the first by 0.08. The three upgrade cases first
could not start without the source of 0.1, and ran separately.

## Fourth check, at f6c8fe7

Another language model that wrote none of the code ran this check. It kept the third harness's 60 cases, replaced one check
(finding 27), and added 15 cases for the new promises. f6c8fe7 includes 29c732e, the last change to the protocol.

**70 of 75 cases passed: all 60 old ones, and 10 of the 15 new ones.** They recorded 18,550 updates, 70,297 estimates, 1,442
audits and 1,073 faults and recoveries.

| Promise | Check | Result at f6c8fe7 |
|---|---|---|
| Conservation | As in the third check | Every audit balanced, and mass drift was at most 2.3e-16. |
| Saved | As in the third check, with finding 27 | Held, over 2,703 repeats. |
| Convergence | As in the third check | At most 24 rounds, to at most 5.1e-4. Finding 28 concerns earlier runs. |
| Staleness, Current | As in the third check | All 12 old bases were refused, and none of 985 isolated reads was current. |
| Progress; a withheld publish waits at most 30 rounds | Also: after random faults, a peer with 95% of the weight is paused or cut off, and an update must reach the others in 60 rounds | 83 of 84 probes passed. **Finding 31.** |
| Same model | No coefficient exceeds 1.1, also in those two cases | One case reached 1.15. **Findings 29 and 30.** |
| Masks: only sums are visible while 8 members update | 16 peers in one group submit about twice a round. Up to 3, an owner included, are killed, paused, suspended or cut off. `exposed_uploads` must not grow, except on peers that were cut off | 15 exposed and 14,818 aggregated uploads. **Finding 32.** |
| `hold` exposes nothing | The updates of 3 of 14 peers reach no other estimate, through restarts. Then all update under random faults | Held. |
| A generation replaces all earlier mass and keeps weights and receipts | Five peers miss two generations, three of them with a huge update. Publishes also overlap random faults. No estimate mixes generations, old generations' updates are refused, and new peers contribute the model | Held. Connected peers switched within 4.1 rounds, and with no load the model was bit-exact after every peer restarted. |
| Signed settings apply without a restart | The round period goes from 0.5 to 1 to 0.4 s while 4 of 10 peers are killed, paused or cut off. Versions, `[app]` and the round rate must follow, and no running peer's round index may decrease | Held. |
| A budget caps bytes, and a dormant peer is silent, is not current and saves nothing | 5 of 9 peers have budgets, under random faults | At most 97% of a network limit and 85% of a disk limit. **Finding 33.** |
| Fleet metrics give the connected peers' mean and count | Windows before, during and after partitions, kills and a pause | In 38 reads, counts were exact, and means were within 0.024 standard deviations. |
| `export --seed` reads only a current peer, and adds no weight | The first three seeds are killed, paused and cut off | Held. With no current seed, it failed and wrote nothing. |

The checks of masks and budgets rely on the peers' own counters; nothing inspected what an owner receives. Not checked: 1,000
peers, power loss, failing disks, the departure timeout, certificates, forged documents, schema changes, the trainer, and the new
features behind NAT. The new cases have no negative controls.

### Findings

| | Finding | State |
|---|---|---|
| 27 | The failures of `uninstalls_weights` at 620df67 and 3adcad7 were rounding noise, not lost updates. | A fault of the check, which is [replaced](#the-check-of-updates-after-a-disk-loss) |
| 28 | On saturated cores at 49140f1, all four groups withheld their publishes, and no peer was current for 50 rounds. After the author's fix, four cases still missed the 60 rounds at 6aacdb7, at load averages of up to 1,200. In the three that were examined, the 99th percentile of a delivery was 1.4 to 8.4 s, with rounds of 0.5 s. | Not seen at f6c8fe7, which ran under far less load |
| 29 | Masks add coding error. With no faults, weights of 1,000, 1 and 2, and an update a round, a current estimate had a coefficient of 1.20, against at most 1.009 with plain uploads, in one run each. A marker has only four non-zero values in its tensor. | **Failed** at f6c8fe7: 1.15 before a case's first fault, probably for this reason. The promise exempts coding error but gives no bound; the check allows 10% |
| 30 | After a peer with 95% of the weight went away, its update counted up to 1.49, 1.26 and 1.44 times in current estimates, in three runs. It exceeded 1.2 after 25 to 42 rounds of absence, and an excess lasted for 15 to 49 rounds after it returned. | Open. Last seen at f5bbb04, which has the final protocol. Documented as rare, but it occurred in 3 of 7 runs of these two cases |
| 31 | An update that was saved 0.5 s after that peer paused was still missing from half of the model 60 rounds later, on all nine other peers, which were current. The paused peer owned two of that group's five stripes, so the uploads were probably in doubt with it; that was not traced. The swarm converged after it resumed, with exact mass. | **Failed** at f6c8fe7. The older cases wait 6 to 8 rounds after a fault before they probe |
| 32 | With the default `small_batch_policy`, uploads are exposed after faults although enough members update. Three returning peers exposed six stripes while 13 to 16 peers updated in each round. For the other nine, the clients had fallen below 8 updating peers in one of the last four rounds. At 49140f1, peers with no fault exposed seven while 12 to 16 updated. | **Two cases failed** at f6c8fe7. Documented in [security](../docs/security.md#when-too-few-members-update) |
| 33 | `bytes_sent` grew by up to 1,259 just after a peer's phase became `dormant`. | **Failed** at f6c8fe7. Documented since as the closing of its connections; the check is unchanged |

### The check of updates after a disk loss

Each update that is saved over 12 rounds after the last disk loss must be on the live disks, to within 2% of its weight plus 1e-4
of the swarm's. The protocol's author claimed that its failures were noise. The disks of the run at 3adcad7 confirm that:

| Mass missing from the live disks | 3,820 markers that no update used | 88 late updates |
|---|---|---|
| Fraction above 0.3 | 32% | 31% |
| RMS in each quarter of the model | 0.40, 0.01, 0.27, 0.10 | 0.34, 0.01, 0.28, 0.09 |

Nearly all of it is in shares that are in doubt with the destroyed peers. It has both signs, and stays below 1 for weights from 1
to 1,000. A least-squares fit puts the lost fraction of the late updates below 1e-4, also at 620df67.

A limit above that noise, which reaches 1.9, would hide the loss of a whole update of weight 1. So the limit is unchanged. The harness
now copies the disks 11 rounds after the loss, and subtracts what was missing then, but only for updates that were submitted after the
copy. In two runs of that case, the largest residual fell from 0.22 and 0.16 to below 1e-12. The old check would also have passed those two.

Two controls ran on the same schedule. In one, an update of weight 1 lost 25% of one tensor. In the other, it ended on a destroyed
disk, so the total over all disks stayed exact. The new check flagged exactly that update each time, by 0.25 and 1.01. No second
reader has checked the replacement.

### Every run

| Commit | Cores | Load average | Passed | Failures |
|---|---|---|---|---|
| 49140f1 | 3 | About 500 | The two controls | Besides the intended failures, one converged in round 62 (28). |
| 49140f1 | 3 | 140 to 560 | 2 of 10 new cases | 32, 33, and 30 with two missed probes. Four cases exceeded the harness's 270 s, with three missed probes, three timeouts of `suspend` and many exposed uploads between them. In one, the harness's starved recorder missed a window of metrics. |
| 6aacdb7 | 8 | 30 to 1,200 | 68 of 75 | 28 (four cases), 32 (two), and 29 with 30. |
| 6aacdb7 | 8 | Over 500 | 1 of 2 | The comparison of finding 29. |
| f5bbb04 | 8 | 110 to 280 | 2 of 5 new cases | 32 (two cases), and 29 with 30. |
| f6c8fe7 | 32 | 30 at the start, 53 at the end | 70 of 75 | 29, 31, 32 (two cases) and 33. |

Between these runs, only the harness's failure messages changed.

## Fifth check, at dc3e1fc and 47e9c60

A language model that wrote none of the code ran this check, with a new harness that is not part of this repository. It uses
only `Cluster`, `Client`, `Trainer`, `read_holdings` and `pushsum audit`, and takes its expectations from the design and the docs.

**13 of 25 cases passed at dc3e1fc, and 11 of 25 at 47e9c60 with other seeds.** Together they recorded 13,021 updates, 89,578
estimates, 603 audits and 674 faults. Both ran on 8 cores of a shared machine, at load averages of about 15 to 45.

### Cases

Settings are the defaults, except for the round period and `mixing`. Most cases have 5 to 20 processes, 131,070 parameters and
rounds of 1 s. Those with two groups have 52 processes, 32,768 parameters and rounds of 2 s. Each update has 8 coordinates of its own
in each tensor, so its coefficient can be read from any estimate. Trainers and the kills after convergence use dense updates.

| Cases | Faults | Failed at dc3e1fc | Failed at 47e9c60 |
|---|---|---|---|
| 5 | Random kills and pauses under load, with slow and dial-only peers; and also stops, partitions and suspensions, with equal weights, weights spanning 4x and 1,000x, and steps | 2 (finding 34) | 2 (34) |
| 1 | A partition, leaves, a restart of every peer, and a join | 1 (34) | 1 (34) |
| 1 | Stripe owners are killed or paused, and an uploader restarts | 1 (35) | 1 (35) |
| 1 | Peers are paused, killed, suspended and isolated for over K rounds | 1 (34) | 1 (34) |
| 3 | 23% and 90% of the weight is uninstalled; two backups are restored | 2 (34) | 2 (34, 38) |
| 3 | After convergence, 90% or 99% of the weight is killed or paused for over 45 rounds | 1 (40) | 1 (40) |
| 2 | Under load, 90% or 99% of the weight is killed | 1 (34) | 1 (34) |
| 2 | Suspended peers return after the holders of their weight were killed | 1 (34) | 1 (34) |
| 1 | Trainers run under random faults, and 98% of the weight is then killed | 0 | 0 |
| 3 | Two groups: random faults, 94% killed after convergence, and 90% killed under load | 1 (35, 36) | 3 (35, 36, 37) |
| 3 | `mixing="pairs"`: random faults, absence for over K rounds, and an uninstall with a restore | 1 (41) | 1 (41) |

### Results

| Promise | Check | Result |
|---|---|---|
| Conservation | Audits balance and match the joins. Disks hold the receipts' mass, except after a restore. After a disk loss, earlier converged updates and later ones end within 5% of their coefficients | Mass drift was at most 5.8e-16, and coefficients were within 2.3%. **Finding 38.** |
| Saved | Receipts, checkpoints and update counts survive, and a repeat returns the first receipt | Held, over 1,233 repeats. |
| Convergence | The worst tensor is within 1e-3 of the receipts by round 60, and stays there for 3 to 8 rounds. After a disk loss, the reference is the live disks | At most 31 rounds, to at most 4.7e-4. |
| Stability | Every current estimate is within the documented bound, in each tensor | Held, at up to 0.47 of the bound. |
| Missing weight | An update waits, a step is published, the status reports both, `suspend` finishes, and withheld mass enters with its weight | Held. |
| Published updates | The returned estimate has a quarter of the update's target coefficient in each tensor. Once every peer is back, every wait returns within 60 rounds | 126 of 7,907 estimates failed. **Findings 34 to 37.** |
| Same model | No coefficient in a current estimate exceeds 1.2 | At most 1.04, except for **finding 40.** |
| Current | An isolated peer is not current, and a returned one only with an update that it missed | Held, over 105 isolated reads. |
| Staleness | Old bases are refused, stale mass is counted, and an old update keeps a quarter of its target coefficient | All 20 old bases were refused. **Finding 41.** |
| Progress | An update reaches a connected set within 60 rounds, and handovers finish within their default timeouts | At most 23 rounds in 24 probes. **Finding 39.** |
| Old disks | Only restored peers count a rollback, and no debt remains | Held. |

Not checked: the departure timeout, privacy, 1,000 peers, real NAT, power loss, clones, generations and budgets. The harness has
no negative controls.

### Findings

Causes are inferred from the records and the docs, not from the source.

| | Finding | Evidence |
|---|---|---|
| 34 | While peers update in every round, `wait_for_estimate` returns without a light peer's update. It needs no fault. The coarse step follows the heavier updates, and rounds it to zero. | With a weight of 1 beside eight of 30, the returned estimates had at most 0.15 of each of 12 updates, against 0.81 to 1 with equal weights. Plain uploads do the same. A sparse update can vanish at a weight ratio of 2. |
| 35 | It also returns without a stripe at equal weights, just after an owner or most of the swarm has returned. | 38 estimates within two rounds, after 47 of 52 peers restarted. Returning mass may enlarge the step as in 34; that was not traced. |
| 36 | With two groups, an update stays in doubt after every owner has returned and the swarm has converged. | 7, 5 and 1 of 52 peers still counted one at the end, and their waits timed out after 60 more rounds. Never with one group. |
| 37 | With two groups, a peer that was killed after convergence and restarted never reports its old update as published. | 3 of 49 restarted peers timed out after 60 rounds. The one examined was current, with nothing in doubt, and its `mixed_update_index` had fallen from 3 to 0. Neither 36 nor 37 occurred with 12 peers and `group_size=6` at b0273e5. |
| 38 | In a swarm of 8, a join is not copied to all 7 others. After six uninstalls, a balanced audit had 17 of the 20 joined weight. | With concurrent joins and no faults, some `join_copy_count` stayed at 5 or 6 for 35 rounds in 5 of 6 runs, and 2 of 6 audits then lost a join. |
| 39 | A withheld publish delays `suspend` far beyond the documented two rounds. | 19.8 rounds after a peer with 87% of the weight was killed, just within the case's limit. 19 rounds in 2 of 3 reproductions, while owners counted `publishes_withheld`. |
| 40 | With masks and no fault, a dominant peer's sparse update counts 1.24 times in a tensor, above the documented 1.2. | Seen in both runs. One run with plain uploads reached 1.00. This is finding 29. |
| 41 | With `mixing="pairs"`, after stale peers returned, a peer that had stayed kept just under a quarter of an old update in one tensor. In the other run, no peer counted `stale_shares_limited`. | Once each. The quarter is the checker's reading of the promise, as in finding 24. |
| 42 | `Trainer.step()` raises `PeerStateError` if another caller is suspending its peer. | No promise excludes that, and no update was lost. |

### Outcomes of findings 34 to 39

The [entry on publication](publication.md#faults-of-the-first-version) has the fixes. Each has a test in the simulator.

| | Outcome |
|---|---|
| 34 | The promise was wrong. It now says that a coarse upload or publish can round a small update away until a fine one follows. |
| 35 | Five ways to report an update early were found in the simulator, and fixed. These records were not traced to them. Most of their missing coefficients are noise between -0.12 and 0.2 and not exactly 0, which suggests coarse rounding, as in 34. |
| 36 | A member now contacts a former owner for which it has no share. |
| 37 | After a restart, a returned share could discard the upload that was to settle the old updates. It is now repeated. |
| 38 | A peer dialed only for its first three copies, and mixing connects it only to its owners. In the simulator, 8 concurrent joins had as few as 3 copies. It now dials other members and contacts, with a backoff. |
| 39 | An owner did not report a withheld publish to itself. It now does. |

At 433462e or just before, the author of these fixes ran four cases once each: the three with two groups, and the uninstall of 90%. Findings
36 to 38 did not recur. Three passed. With random faults, one returned estimate had 0.12 and 0.07 of an update, so finding 35 stays open.

### Other runs

At e446255, a first run of 24 cases at once saturated its cores and was stopped; it had shown 34, 40 and 42. Of 14 cases that then ran,
7 passed, and the others failed the check of published updates. The harness then changed in four ways: a fifth tensor covers the fifth
stripe, a case with equal weights was added, failures that 34 can explain got a label of their own, and finding 42 is counted instead of
failing its case. At b0273e5, two cases ran and passed.

### The last two runs

At f14901a, 16 of the 25 cases passed. All nine failures are of Published updates, and no case failed one of the seven promises.

| Cases | Failure |
|---|---|
| 7 | Finding 34: a light update is rounded away until the fine publish. |
| `two_groups_loaded_kill_90_percent` | Finding 35: 33 waits returned early. The first had -0.01 and 0.81 of its update in two stripes. |
| `settled_pause_99_percent` | Two updates stayed unpublished although every owner had returned. |

At 0dc7eda, after the last change of the protocol, 15 passed. Seven cases failed with finding 34, and two with finding 35 (`two_groups_loaded_kill_90_percent` and
`random_faults_equal_weights`). `settled_pause_99_percent` failed Same model with finding 40: a dominant peer's masked update counted 1.24 times.
