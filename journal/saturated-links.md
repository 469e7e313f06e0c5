# Convergence on saturated links

## Problem

With a fixed deadline of 60 rounds, about 1% of the search's seeds failed with no weight missing. Most have 6 to 8 slow
peers, groups of 3, and a model that takes up to 5 rounds on one link as float64.

The test set is every seed from 700000 to 705999 with groups, K = 40, under 20 peers and a `compute_broadcast_rounds` of at
least 9 at the start: 134 seeds, run without the faults of a settled swarm. A failure is one of convergence, progress or
settlement. A seed that never converges counts as 60 rounds. Any change reorders events, so a difference of a few failures is noise.

## What the traces showed

- In seed 700250, most peers joined one coordinator, which added its own update to its sum and then split. It returned a
  copy of the sum to each member that left. Those returns and the syncs filled its link for over 30 rounds.
- Configurations wait behind such payloads. Members learn of a split late, their new coordinator drops them, and the
  small groups merge and sync again (700427, 704174).
- An owner does not answer a sync while it has unsent shares for that member, so a backlog of publishes delays the sync (700047).
- Tensors that are never rounded cost 8 bytes a value in every share, zeros included.

## Changes

Each row adds one change to the row above.

| Change | Failures | With no weight missing | Mean rounds |
|---|---|---|---|
| None | 24 | 19 | 32.1 |
| Unrounded segments with zeros use the lossless byte-plane coding | 14 | 10 | 27.1 |
| No uploads or gossip while members of an unmixed group are queued for a sync | 12 | 7 | 27.0 |
| A split waits one timeout | 11 | 8 | 26.8 |

The first gain is large because the search's marker tensors are sparse and up to a third of these small models. A large
dense model gains almost nothing from it. The second is within the noise, and is kept because it removes the returns in the first trace.

`pushsum simulate --peers 150 --parameters 16384 --tracking-rounds 0`, one run each: 4 rounds and 22.5 MB a peer before, 3
rounds and 22.1 MB after. Only the wait before a split changes that run.

## The merge and split livelock

A group that lacks weight merges into another. Its first members make that group too large, and the coordinator splits
it before the member that needs the weight has reported. That member joins a half that is too light, and the cycle
repeats. With `group_size=3`, delaying one member's reports by 2 s reproduces it. A split must now be valid for one whole
timeout, unless the group exceeds `get_max_starved_size`. A member that is later than that still misses the merge.

## Tried and dropped

| Option | Failures before and after | Mean rounds before and after |
|---|---|---|
| Returns rounded to 17 bits before they become exact, with float32 gossip shares under `share_encoding="float32"` | 12, 12 | 27.0, 26.7 |
| No split until all capable members have synced, with those float32 shares | 9, 8 | 24.2, 25.1 |
| One sync at a time, with no mixing in an oversized group that has one synced member | 9, 13 | 24.2, 25.5 |
| Skipping publishes for up to K/8 rounds while any member has unsent shares, with 17-bit returns and the second change above | 9, 9 | 26.4, 24.2 |

The last three ran on an earlier revision. The last also makes fast members wait for a slow one.

## Open

Eleven of the 134 seeds still fail, and no lower bound excuses them. Two untested candidates: let configurations overtake
payloads, and count a member in an owner's sum only once it has synced, so that it gets neither publishes nor returns before.
