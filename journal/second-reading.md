# Second reading of changed checks

A check that is changed needs a reader who did not write the change. A language model that wrote none of these read them at
ddbb0a9; it is not a human review.

## Tests

| Change | Verdict | Repair |
|---|---|---|
| 687bdf0: the state file's limit, from 76 to 152 bytes a parameter | As strict. The state grew from 8 to 16 bytes by design, and the limit is still 9.5 states. Measured: 72.1 at 0f59222 and 144.1 now. | |
| 687bdf0: recovery memory, from 16 to 24 bytes a parameter | As strict: still the state plus 8. Measured: 12.5 and 21.1, whether the log has 4 or 12 updates. Holding the 48-byte log would fail. | |
| 6589910: the signal test accepts "Cannot reach seed" | Justified, since the second peer outlives its seed. Too wide: it accepted that text from either peer, at any level, any number of times. | One warning, from the second peer. |
| ecc4fb0: the audit of a dial-only peer | Stricter. The running peer must now be read, and the old assertions apply once it has stopped. | |
| 855481a: overlapped steps | As strict. The offset of half a step is still asserted, and the simulator checks at three speeds that nothing is lost. Smoothing no longer exists. | |
| 855481a: a pending step is not repeated | As strict: after 25 steps, exactly the first update is saved. | |
| 855481a: a step from a tiny weight | Justified: an estimate is no longer divided by the held weight. A suspended phone, with no weight, is now tested on the real protocol. | |
| 855481a: training after the only partner disappears | Justified. Offline progress now belongs in the checkpoint, and the test finds it there, less at most one update. | |
| 855481a: a stale peer is rebased once | Weaker. It no longer checked that later steps count in full and cause no second rebase. | Both are asserted again, and hold. |

## The simulator's oracle

We ran seeds 0 to 999 with each exemption removed. Nine of them fail with all exemptions in place.

| Exemption | Seeds that need it | Verdict | Repair |
|---|---|---|---|
| 36caaa7: a liability is matched only to the disk that ran its incarnation | 2 | Sound. The old rule held a backup that never started against the leaver's chain. | |
| ffd3e76: a copy that resumed a leaver's very last state need not roll back | 0 | Sound and narrow: the same incarnation and change count, so nothing was spent twice. Conservation is still checked. | |
| 07834ca: after the departure timeout, Same model accepts a side's own average | 0, and 1 after the next repair | Justified: that average is the side's target. It started late for the side that is checked second (seed 685). | The time counts from the split. |
| Same model ends at the first rollback | 1, which was seed 685 | Not on our list, but far too wide: it ended the check in 303 seeds. | Only updates from before a rollback are exempt. |
| Convergence gets the departure timeout more while a peer defers mass | 31 | **Too wide.** One missing unit of weight and the peer's own flag were enough. | The connected peers must hold under half of the joined weight, or less than one of them joined with. |

The last repair fails six more seeds: 606, 611, 713, 783, 811 and 895. In each, one group waits for weight although the connected
peers together have enough. Three use `mixing="pairs"`, which does not promise Same model and so has no reason to wait. The other three have
groups of at most 3. With the default timeout, such a wait lasts an hour.

### Rounds with a saturated link

A later change stops counting a round toward a deadline if some link was at least half full in it. That is looser. It is justified
where a swarm's only public peer is slow, and it is bounded by something that the protocol cannot influence: the time of 12 float64
broadcasts. Over seeds 0 to 599 that bound has a median of 1.8 rounds, exceeds 60 in 27 seeds, and reaches 384. Only seed 421 needed
it, for 80 rounds, or 5.3 broadcasts. A protocol that wastes bytes earns the extra rounds too, so this check says nothing about bytes.

## The independent harness

| Correction | Verdict |
|---|---|
| One NAT case no longer destroys its first public peer | Justified: a join needs a public peer. The case always asked for that, and the argument was dropped on the way. The two other cases that named it now omit it, so they still fault every peer. |
| Progress compares peers stripe by stripe | Weaker, and justified. In the failed run both peers had 0.333 in one stripe and 0.5 in another, and no promise makes stripes equal while a member is absent with its part. The floor and the 20% agreement still apply to every stripe. |

## The warm-up of the full-size scenarios

70e66e7 raised it from 20 to 100 s. That is an easier workload, but a legitimate one: the benchmark starts its clock at the
updates, and no limit changed. The results did not state the warm-up; they now do. With
`pushsum simulate --peers 128 --tracking-rounds 0 --warmup-rounds N`, on seeds 0 to 2, it is worth 2 to 3%:

| Warm-up rounds | Mean MB sent | Rounds |
|---|---|---|
| 2 | 12.76 to 12.91 | 3 |
| 10 | 12.51 to 12.54 | 3 |

We did not measure it on 1,000 real peers, which take longer to join.

Two later changes had a second reader too, and both stand. The independent harness subtracts what was lost before an update existed,
with the same limit, so it can hide no loss of that update. A scenario's departures wait for its earlier joins, which keeps the
schedule's own order and removes no fault.
