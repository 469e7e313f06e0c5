# Slow peers

## Problem

With 10% of 1,000 peers ten times slower, half to a random peer took 142 rounds in the simulator, against a promise of 60.
Slow peers collect weight at the normal rate and release it at a tenth of it.

## Design

A peer compares its own pace, the interval between its rounds or the time to send a share, with its fastest recent
partner's. At three times that, it becomes a leaf. A leaf with no weight at all, which only reads a partner's estimate,
would be simpler, but a partition of only slow peers would then have nothing to average.

`python benchmarks/compare_policies.py --match leaves` at commit 5500aad; 1,000 peers, 10% slow, pairs, bytes inflated
by about a third as in [pairwise-policy.md](pairwise-policy.md):

| Case | Rounds | MB a peer |
|---|---|---|
| No leaves, any receiver | 142 | 351 |
| No leaves, light receivers | 148 | 385 |
| **Default** | 39 to 40 (three seeds) | 108 to 111 |
| Leaves' shares at the ordinary step of 0.5 | 54 | 145 |
| Leaves with float32 shares | 98 | 1,407 |
| No refresh by the donor halfway to the next pull | 42 | 114 |
| Leaves keep 0.01 of a normal weight, not 0.001 | 40 | 111 |

The first version took 52 rounds. Printing the worst fast and slow peer of every round showed why:

- A slow peer's first round starts at a random phase. That short first interval counted as a measurement, so some slow
  peers acted as fast ones for 20 rounds. This was most of the loss.
- A leaf shows the swarm as it was at its last pull, so it adds up to ten rounds after the rest have converged. The
  refresh halves that. It looked like an 11-round gain while the bug above was still in (51 against 40, at 300 peers); by
  itself it gains two or three.
- A leaf's old estimate, pushed to a light peer, raised that peer's error tenfold late in the run. Leaves now keep less
  weight and push only to peers of about normal weight. The table shows no gain from the first of these by itself.
- A step of 1/256 for a leaf's push, against 1/32, gave 37 against 38 rounds at 400 peers, which is within the noise.
  1/1024 gave nothing more.

## What went wrong later

The [independent check](independent-check.md) found that "is a leaf" was the wrong condition for holding an update as
pending. A leaf that restarts, or loses its fast partners, stops being one and still holds 0.001, so its next update moved
its estimate a thousand times too far. The condition is now the weight itself. That fix then stranded the update in a
swarm that agreed, since no pull moved any weight; a peer with pending mass now asks for weight regardless.

Peers also advertised a pace of 1 before they had measured any, so four equally slow peers all became leaves; and they
remembered each other as leaves for 20 of their own rounds, which is 200 of the swarm's.

## Training diverged on an overloaded machine

With 32 peers on two cores, training in pairs ended at 183 times FedAvg's perplexity, though mass was conserved. float32
shares were stable, so the codec's step was the suspect, and a finer step alone did not help. Logging every record that
raised an estimate's norm by half showed a chain, which needs transfers that last long and peers whose leaf status flaps:

1. An update saved during a transfer was scaled by weight that was about to leave, so the commit magnified it.
2. Two open shares each carried all of the pending mass.
3. A leaf's pending mass reached a peer that had just given its own weight away, and moved it 500 times too far.
4. That light outlier then set the step of heavy senders, whose rounding error was a seventh of its distance.

| Fixes | Median perplexity over FedAvg, two runs | Worst peer |
|---|---|---|
| None (one run) | 183 | 8.6e6 |
| 1 and 2 | 2.2, 2.9 | overflow |
| Also 3 (defer it) and 4 (the step shrinks with the receiver's weight) | 1.22, 1.25 | 1.23, 1.31 |

The command was `taskset -c 0,1 python examples/gemline/compare.py --task small --peers 32 --rounds 300
--round-period-s 0.2 --jobs 2 --no-alone`, on a busy machine. The remaining gap is not explained by these logs.
