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

## A second pass: do not send what will be outdated

Eleven of the 134 seeds still failed. The traces had one pattern. An owner published as soon as it had any sum, to members that
had not synced. That publish delayed their syncs and configurations. The group then split, which returned a copy of each sum and
made the members sync again, on links that were still full.

The test set gained 14 seeds that failed in the same way. The figures are for the first convergence after the faults, with the
deadline raised to 90 rounds so that the tail is visible. Each row is one change by itself, prototyped on 47e9c60.

| Change | Mean rounds | Of 148 seeds, over 45 rounds | Over 60 |
|---|---|---|---|
| None | 32.8 | 36 | 26 |
| A rebase goes up without waiting for a slow peer's turn | 30.7 | 31 | 23 |
| An unmixed group waits for all syncs, not only for the queued ones | 29.6 | 33 | 16 |
| A slow group does not split | 29.0 | 29 | 14 |
| A publish waits up to K/4 rounds for every acknowledgment | 30.2 | 30 | 18 |
| That, and for uploads and syncs in transit | 27.8 | 27 | 14 |
| A return that needs over 15 bits is float32 instead of float64 | 32.0 | 35 | 23 |
| All of them, as built | 22.0 | 12 | 6 |

Two were built differently. A slow group splits 20 rounds after its last member has merged: never splitting would let it grow to 128
members, with four times the load on each owner. A return stays on its integer grid up to 30 bits, which is smaller than float32 and keeps the error bound.

A fast owner does not wait while updates arrive, and no owner waits during a handover. Otherwise a slow member would delay the others.

The check on unseen seeds ran the whole search, on every seed from 712000 to 717999 with groups, K = 40, 4 to 19 peers, a slow peer, and a
model that takes half a round on a fast link. Of those 245, 15 failed on convergence, progress or settlement before, and 2 after.
Of 183 such seeds with no slow peer, none failed on liveness before, and two after: the weight shares below, and one handover.

`pushsum simulate --parameters 16384`, seed 0:

| Swarm | Rounds before and after | MB a peer |
|---|---|---|
| 100 peers | 3, 3 | 21.7, 21.7 |
| 100 peers, 10% slow | 15, 15 | 39.8, 39.2 |
| 32 peers, 10% slow | 15, 14 | 34.0, 25.8 |

Over seeds 0 to 3, the last swarm's mean fell from 32.3 MB to 26.8. Its median tracking error over 12 rounds was 0.48, 0.36, 0.42 and
0.57 before, and 0.53, 0.38, 0.45 and 0.52 after. With no slow peer it was 0.47 both times.

### Tried and dropped

| Option | Result |
|---|---|
| Configurations, reports and redirects overtake payloads, in the simulator | On the 134 seeds, 28.9 rounds to 27.9. Four seeds then failed the checks of published and negative updates. It would also need interleaved frames in the transport. |
| No publish while gossip disagrees | 28.9 to 29.0 |
| Unrounded gossip segments as float32, with zeros compressed | 28.9 to 28.7 |
| No gossip or publish until the group is mixed | 28.9 to 28.0 |
| One sync at a time; two shares in a delivery; a turn that outlasts the wait for syncs | About one round or less on top of the others |
| Fast owners also wait for slow members' batches and for agreement, unless the group is training | With 10% slow, 33.9 MB at 100 peers and 23.4 at 32. But every single update waits about 5 rounds for the slow members, and 100 fast peers need 4 rounds instead of 3. |

Counting a member only once it has synced was not built.

### One weight share for each batch

In seed 730863 a member held 300 times the weight that its configuration counted, and sent only the counted excess. It did so again
in every batch, and each of the 300 shares needed a copy of the estimate. It now sends all of its excess in one share.

## Open

No lower bound from the configuration excuses the seeds that still fail.

- Fast owners lag for tens of rounds where the public peer is slow (713148). Their publishes probably cross it as a relay, which a member's capability ignores.
- A slow peer that is the only public one delivers old returns for 20 rounds, and others cannot join it meanwhile (702854, 704083).
- A handover in a group that is still forming can exceed six rounds; see [handovers](handover-progress.md).
