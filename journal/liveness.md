# States that kept a swarm from converging

## Problem

At bf4cf83, 14 of 100,320 simulator seeds did not converge within 400 rounds of healing. All 14 had restored a disk, so I
blamed the way that debts are paid, and had already tuned that twice with no effect on the count.

One line for each peer, at rounds 99 and 399, showed otherwise. Only four of the 14 had a debtor. Most had a light
listener that counted itself fresh while most heavy peers were stale. A restore is just the quickest way to make a
listener light. The faults were in the share policy, and needed no old disk.

## A faster search

A failure rate of 1e-4 cannot guide a fix, since any change reshuffles the seeds. Two things could:

- **A harsher distribution.** Up to 90% dial-only peers, transfers of half a round, K of 6 or 12, mostly 6 to 8 peers, and
  three times the restores. It failed 13 of 1,000 seeds, about 100 times the ordinary rate.
- **The tail of the healing time,** not only failures. Each cause below shows in the seeds that take over 150 rounds.

## Causes

The last column is that search with only this fix removed from 90f30d2: failures, and passing seeds over 150 rounds, of
1,000. With none removed it is 0 and 2; before any fix it was 13 and 9.

| Cause | Fix | Without it |
|---|---|---|
| Rounds keep their phase, so the same two dial-only peers won both slots of a listener, and the rest went stale. | A peer whose last candidate is busy joins that one's waitlist. | 1 and 12 |
| A stale peer needed several shares in quick succession. A light fresh peer gave half of its weight to each and took back a sixteenth, so it never had enough. Shares between stale peers did not count. | That rule applies only for K rounds after a real absence. Then any share counts. | 3 and 3 |
| A light peer with pending mass could give no share at all. | It may give one to a peer that can absorb the mass. | 0 and 2 |
| A peer with more held than free weight gave none either. | It gives a sixteenth to a stale peer. | 0 and 2 |
| A debt of 1.3 stood before 1.6 of held stale weight, and drained the whole swarm to 5e-20. | Stale mass is released first. | 0 and 2 |

The last three are too rare to show in 1,000 seeds. Each of them was seen in a failing seed. Two further searches, of 43,200
and 48,000 harsh seeds, found three failures between them, and the slowest seeds showed three more causes:

| Cause | Fix |
|---|---|
| A Query aborted a share whose Staged was lost. Its slot stayed taken, and after two of those the peer never sent again. | Each round frees the slots that nothing awaits. |
| A seed's leave timed out after its deposit. Its only partner had dropped it, and no new Hello came. | A shuffle restores it. |
| A heavy leaf took a share of weight 1e-6 with a huge ratio as its estimate. Pending mass cancelled it to only 2.5e-12. | An estimate over 64 times the other is mixed, not extended to more weight. |
| A slow peer retried one random lost contact in each of its rounds, and missed the live one for over 150 rounds. | Lost contacts are retried in turn, and first if a shuffle names them. |
| A slow peer released held mass once in ten rounds. | It also does so at each credit. |
| The mean of the partners' weights remembered a lost heavy peer, and blocked pending mass. | It drops after 4 K rounds with only leaves. |

With all of these, 1 of the 100,320 ordinary seeds failed at 2a0be09. Seed 185572 lost the reply to an offer from a waitlist, and
other traffic kept that wait alive, so the waitlist never moved again. An attempt now counts for at most eight timeouts.
At ed03eaf all 100,320 pass, and so do 12,000 harsh seeds that had not been run before.

The slowest harsh seeds now take 200 to 270 rounds. In those that I read, one listener serves seven peers over a link that
needs half a round for each share, or is itself slow.

## Cost

1,000 simulated peers, one run each, before and after the first five fixes:

| Swarm | Rounds | Mean MB sent |
|---|---|---|
| Pairs | 24, 23 | 69, 66 |
| Pairs, 10% slow | 38, 40 | 105, 111 |
| Pairs, 30% slow | 40, 40 | 101, 101 |
| Pairs, half dial-only | 23, 22 | 77, 74 |
| 300 peers, 90% dial-only | 20, 19 | 95, 102 |

## A leaf's `mixed_after`

A leaf replaces its estimate with each pull, so `wait_for_estimate(mixed_after=...)` returned an estimate that could not
contain the update. It now waits for a donor that mixed after the push. A leaf's trainer therefore submits less often, and
its moving average lags more. With 32 peers of the small task, six runs of each side by side, the worst peer's perplexity over
FedAvg's was 1.02 to 1.08 (median 1.03) without this change and 1.05 to 1.11 (median 1.07) with it, against 1.03 to 1.08
(median 1.05) before any fix here. The median peer's did not move beyond its noise. The right answer is worth that.

## What the independent check found in these fixes

- I had also made that mean decay four times faster when it blocked pending mass. Two leaves that were cut off then merged
  their updates into a thousandth of a weight after 35 rounds, and reported estimates of 1,000 where the true values were 4.
  That is their mass over their weight, so it must come in the end, but it is of no use to a trainer. The faster decay is
  removed, and the drop waits 4 K rounds instead of K.
- An older fault: a peer that was paused for over K rounds read a buffered Commit, and counted that as a fresh mix. It
  now closes its connections after such a pause, so that a Hello shows its age first.

## Options not built

- **Paying a debt at the current estimate,** with the difference kept pending. A payment leaves mass less weight times
  the old estimate unchanged, so a huge estimate comes from a tiny weight and not from the way of paying.
- **Counting a sent share as a mix.** It ends every stall of stale peers, but a peer that has received nothing for K
  rounds would then pass as fresh, which the staleness promise forbids.
- **Reserving a slot for the peer that has waited longest.** A slow peer asks once in ten rounds, so the slot would idle.
