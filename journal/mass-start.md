# When thousands of peers start at once

## Problem

1,000 real peers with 5M parameters needed over 10 rounds to become current. At 5,000, the founder had 780 connections, and at 20,000 it kept all
8 stripes for 100 s and wrote no block for 70 s. `benchmarks/mass_start.py` simulates such a start: machines start their peers over some seconds,
and each peer has four seeds on its machine and the first peer of an earlier one. Each figure is one run, on a machine with a load of 30 to 90.

## Equal models

An account began with its opener's model only in a swarm of at most 4, since several accounts with different unrounded models would each cost
every peer a download. Three paths turned an equal model into mass:

| Path | Change |
|---|---|
| The opener knew more than 4 members | A report has the digest of the joined model, and the opener shares its own if half of its neighbors have the same. |
| The preferred account was opened in a failover, and had no model | It takes the model from any other account of the replica. |
| A join had been sent to an account that then lost its heartbeat to an older one. As a retry in doubt, it went up at full precision | It waits 4 rounds for that account to be absorbed. |

A peer also offers its models to the payload cache before every download, since the next block can absorb an account that it has never seen.
With 500 peers on machines that begin within 30 s, up to 283 had a rounded model at one time before, and none after; the average is exact.
An alternative without a new field was to open an empty account and let the first offers vote. It would have cost different models a round.

## The map of joins

Each join crossed every link in both directions, as a Python object, and a flood dropped all but 1,024. A repair then sent whole buckets of 64.

| Change | Before | After |
|---|---|---|
| The map is one sorted array, merged with NumPy | A Python object for each join | 0.3 ms to merge 1,000 into 15,000; 56 bytes a join in memory |
| A flood leaves out the rows that a neighbor has just sent | 1.8 copies a link | 1.3 |
| A digest carries the count of joins, and a peer that is behind repairs after half a round, with up to 2,048 buckets | 500 peers from 16 islands had the whole map in round 7 to 10, in three variants | 7, which is within that noise |
| A large flood goes to 12 neighbors, and a peer serves two large repairs at a time | Not measured by itself | |

The count matters beyond audits: it sizes the rounding grid.

## Crowded peers

I first suspected the views or the owner's role. A trace of all dials showed that every hub was simply a seed. Its clients then chose it as a partner, and kept the
connection alive with probes and shuffles. They now avoid a peer whose Hello shows over 96 connections, and that peer closes idle ones after a round, and keeps at most 64 single reports.

| The seed of 500 of 1,000 peers | Before | After |
|---|---|---|
| Most links | 217 | 70 |
| Connections two rounds after its last client has started | 495 | 109 |

Its handshakes remain, so a member is a poor seed for thousands.

## The owner

An owner passed on one stripe at a time, and only to a neighbor of half its uptime, which a founder has none of. From 64 members it now hands all but
one to idle neighbors at once, and all if it is crowded. It abandons a collection that has fewer authors than are waiting, which delayed the first block of 400 simulated peers by a round.

An offer costs its owner 35 µs here, and was repeated at every heartbeat. On the real machines, with 39 peers a core, that was 45% of an owner's CPU. From 256 members, the offer of a join or update is
repeated after 4 rounds, or 2 if a block has come. Steps still repeat theirs, since the divisor counts recent offers. A packed list of offers was not built.

## Timeouts in a collection

8 timeouts among 1,000 real peers caused 340 repeated uploads and a second block in 5 stripes. Asking another peer for the failed subtree was the obvious repair, but the
peer that timed out is an author too, and would still need the second block. Calls are idempotent and resume, so from 64 members the calls for joins and updates survive one failure instead. A callee that
pauses for 1.8 rounds then costs no upload and no block. A dead one costs a further timeout, and a dead holder still loses its part until the next collection.

## State

Equal manifests of 512 rows or more share their bytes, in memory and in a snapshot. At 20,000 peers, joins and manifests are then 2.1 MB at rest instead of 8.5. While steps arrive, the 8 branches
differ, which gives 5.4 MB. These two figures are sums of the parts in `benchmarks/fleet_costs.py`.

## The NAT mix

With 50 peers, the three public ones send 2.3, 3.0 and 3.2 times the median: 0.5 for their uploads, 0.8 to 1.3 for relaying, and 1.0 to 1.6 for blocks. The six peers behind symmetric NAT can
get blocks only from or through them, which I estimate at 0.9 each. A ratio of 2.5 therefore needs an even split among the three and no other downloads from them. I changed nothing.

## A seeded test that flipped

The new repairs changed the random draws of the test of an idle owner on a slow link, which then failed. It had failed for 7 of 12 other seeds before. A slow peer forgot that it was slow when its
previous download was over 16 rounds old, and never noticed it if all downloads came from one partner. With both fixed, 24 of 24 runs pass.

## Not done

Simulations of 10,000 and 20,000 peers were stopped in their second round, after 20 and 39 minutes of one core. Two thirds of the larger one's time was the flood of joins, which is quadratic in one process.

At 5,000 peers, the busiest sent 9 MB in the round of the largest block of joins. The limit on simultaneous downloads counts only a block's mass, and such a block is all manifest,
at 24 bytes an author. I infer that this is the cause, but have not traced it.
