# Group mixing

## Problem

A pairwise share halves the variance for 3.5 bits a value, so 1e-3 costs 23 shares, about 52 MB at 5M parameters. A group
all-reduce needs about 40 MB (computed), but conserves nothing when a member fails.

## Design

The upload of a stripe is only information, so it is neither saved nor settled. The only share is the owner's correction.
The member knows what it uploaded, so the correction needs no side information and is entropy-coded directly, which is
about 0.4 bit cheaper than the modulo code. It uses the existing exchange and log unchanged.

Ways to form groups, of which only the last was built:

| Option | Why not |
|---|---|
| One hub for each group | The hub sends 30 times the median. |
| No groups: each peer owns a hashed stripe, and members pick owners from their views | A view misses some stripes, and the owners' loads vary by several times. |
| Peers gather whenever they are due | Those that finished together are due together, so the same cohorts meet again. |
| **Epochs of the swarm clock; requests descend to the local minima of a hash** | Chosen. |

## Constants, in an idealized loop

1,000 peers in random groups of 28, bits from the codec's measured overheads, eight seeds. MB is interpolated to exactly
1e-3, which hides the granularity of whole exchanges.

| Change from steps of 3 and 2.5, owners above 0.6 of the mean weight | MB |
|---|---|
| None | 26.8 |
| Groups of 16, 40, 56 | 29.5, 25.5, 24.4 |
| Upload step factor 2, 3.5, 4.5 | 27.4, 26.8, 27.5 |
| Return step factor 2, 3, 4 | 27.0, 28.3, 28.1 |
| Every member owns a stripe | 30.2 |
| No error diffusion | 31.6 |
| No weight balancing | 33.7 |

The optimum in the steps is flat, so the finer end was taken (2.5 and 2.2), which needs fewer exchanges. The surprise was
the owner: it keeps the sum of all members' rounding errors, divided by its own weight. With light owners and no
diffusion, a first run did not converge at all. Feeding part of the accumulated error into the next correction fixes that.

## Each mechanism in the simulator

`python benchmarks/compare_policies.py --match groups` at commit 5500aad: 300 peers, 65,536 parameters scaled to 5M,
20 Mbit/s and 50 ms round trips, one seed unless a range is given.

| Case | Rounds | MB a peer | Dials a round | Syncs a round | Busiest / median |
|---|---|---|---|---|---|
| Pairs | 23 | 51.6 | 2.4 | 3.0 | 1.04 |
| **Groups** | 10 | 28.4 to 28.5 | 8.8 | 37 | 1.3 |
| At most 16 members | 16 | 36.2 | 4.8 | 16 | 1.25 |
| Every member owns a stripe | 12 | 35.6 | 10.0 | 55 | 1.21 |
| No error diffusion | 12 | 33.6 | 8.8 | 38 | 1.27 |
| Small pools are kept | 12 | 33.0 | 8.2 | 36 | 1.29 |
| No weight balancing | 13 | 31.4 | 7.4 | 28 | 1.13 |
| 10% slow | 27 | 64.9 | 8.1 | 38 | 1.32 |
| Churn of 100% an hour | 10 | 28.8 | 9.2 | 38 | 1.37 |
| Weights spanning 1,000x | 12 | 35.4 | 8.7 | 36 | 1.40 |
| Half dial-only | 13 | 28.0 | 6.4 | 23 | 3.57 |

Dealing the members of a previous group into different groups costs one sort key, and was not measured by itself.

**Wrong guess.** Members of a dissolved pool first asked their next-best contact. That made the dissolved matchmaker's
neighbors the new local minima, with pools of one to five: 22 of 75 groups. One peer that misses an exchange is the worst
peer, and costs everyone another. They now ask a random contact for its matchmaker, and the smallest group was 18.

## Decision

Groups are the default from 1,000,000 parameters. They send 45% fewer bytes in under half the rounds, for twelve times the
syncs and four times the handshakes a round. Each pair in a group costs about 5 kB of handshake and messages, so for small
models the overhead would exceed the stripes; that threshold is computed, not tuned. The measurements on running peers
are in [figures of 0.1](figures-of-0.1.md).

**Misses.** A dial-only peer cannot own a stripe, so with half of the peers dial-only the busiest sends 3.6 times the
median, where pairs give 1.9. The long-term goal of 20 MB is out of this design's reach: the idealized loop gives 24 MB
even for groups of 56. Sending less near the end (a tolerance of 2e-4) saved 1%, since the count stops at 1e-3 anyway.
