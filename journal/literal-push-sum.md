# Literal push-sum

## Problem

No mode handed weight to a random peer. `mixing="pairs"` was the group code with groups of one and its late-mass rules
switched off, so the project neither showed its own algorithm nor had it as a baseline.

## Design

- **The share is the existing `WeightShare`.** Its commit now accepts rounded values and leaves the remainder pending. There is no
  new record, so old disks, the audit, rollbacks and generations needed no change.
- **The receiver answers with its own half.** That one rule serves peers behind NAT, peers without weight and debtors. Version 0.1
  had pulls, waitlists and leaves for those ([liveness](liveness.md), [slow peers](slow-peers.md)).
- **One open exchange, at a random time in each round.** A timer starts it, as it does an owner's gossip, so a slow peer is paced by
  its link. With one exchange in ten rounds, a swarm of only slow peers would get six before the deadline.
- **A stale peer commits all that it has to itself.** It then takes its partner's estimate, and its old mass returns by the rule for stale shares.
- **Residues, not the lattice code.** A saved share must be complete without its receiver, and the lattice code needs round trips
  for refinements. A stripe whose residues miss its digest is sent whole.
- **A handover is not rounded.** Its remainder would later be divided by whatever weight the peer gets back.

Shares in proportion to the joined weights would magnify no update. They were not built: two heavy peers that meet only through a
light one would mix at the light one's rate.

## Measurements

`pushsum simulate --peers 32 --tracking-rounds 0 --set mixing=pairs`, one run each, and the same with 200 peers:

| Version | 32 peers | 200 peers |
|---|---|---|
| Groups of one, at 7888a9b | 131 MB, 22 rounds | Not run |
| Push-sum, before the last three fixes below | 78 MB, 15 rounds | 81 MB, 16 rounds |
| With them | 73 MB, 15 rounds | 88 MB, 18 rounds |

## What went wrong

| Fault | Evidence | Fix |
|---|---|---|
| I sized residues for normal differences, but training's have long tails, so most stripes went twice. | 12 peers of the small task sent 99 kB a round, and 48 kB with the fix. The median perplexity was 1.055 and then 1.036 times FedAvg's. | Size them by the tails of the last share received. |
| After a decline a peer chose again, which favors idle partners. | In seed 810151, two heavy peers had about 70 exchanges each, mostly with each other. | Repeat the offer to the same partner for two rounds. |
| I first blamed that seed on bytes. | Three savings shortened its run, but it still failed. They stay. | Only possible variances get a fine step, each segment takes its shorter coding, and two peers behind NAT do not mix through a relay. |
| A hub halved its weight for each weightless peer. The last ones divided float32's rounding error by almost nothing. | Seed 810314 broke Stability. With 16 returning phones the hub's weight fell 131,072 times, and 496 times with the fix. | A peer that has lost 7/8 of its weight in a round declines lighter ones. |

## What remains

Of the 600 seeds from 810000 to 814887 that mix in pairs, 598 pass. In 810113 and 812472 every peer is slow, and one share takes
0.7 to 0.9 of a round. After 60 rounds the reported errors are 8e-3 and 4e-3 in the worst tensor. Push-sum needs about 30 shares from each peer, and
those links are close to full. A smaller share, such as the lattice code's, is the untried remedy.
