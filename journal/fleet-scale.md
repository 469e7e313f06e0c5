# What grows with the fleet

## Problem

The core had run with at most 1,000 peers. Reading it showed several costs that grow with the swarm, and profiles showed that each
event polled every stripe. All CPU times here are from a 32-core machine with a load average of 40 to 200, so they are high, and only
those of simultaneous runs are comparable. Each figure is one run.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| A block's manifest is relative to its parent's: a bitmap and lengths, in zlib. 20,000 trainers, 90% in the block | 432 kB a stripe | 1.8 kB |
| A task drops its last two callees if they ignore a ping. p99 of a step, 100 peers, one vanishing each round | 2.85 rounds | 1.2 |
| The same, steps a peer-round | 0.83 | 1.00 |
| Authors are polled only when their inputs change, and a replica compares only the stripe that was reported. CPU a simulated peer-round, 12 peers, 8 stripes | 207 ms | 151 |
| No report of a version to a neighbor that has it, and no periodic report after a complete one. Reports a peer-round, 100 peers, 1 stripe | 16.4 | 11.4 |
| An idle peer sends renewals. Its messages a round, 24 peers, 8 stripes | 10.3 kB | 2.9 kB |

`Manifest.overlaps` sorted both manifests, so an owner's check of N offers took N sorts of N rows. It now searches the larger one.
`decode_joins` caches rows, since each arrives from every neighbor; simulated peers then also share their `Join` objects.

## Silent peers

I expected the owner's CPU to be the first limit at 20,000 peers. It is the wait for silent peers. A churn of 10% an hour is 5 departures a
round, so nearly every collection has one, and all its authors wait for a timeout of 0.8 rounds or more. The same churn at 200 peers shows nothing (p99 0.5),
which is why the scenario `fleet_churn` takes a peer in every round.

A deadline relative to the other children was the alternative, and was not built: a subtree that waits for its own straggler is late
itself, and would be dropped with up to 2,500 authors. Silence does not cascade. The rule applies to at most two callees, the spare members of a batch,
and from 64 members. With that threshold set to 1, 60 fresh fault seeds pass. Dawn compressed to 12 rounds kills more than two in many
batches, and its p99 fell only from 9.3 to 6.8 rounds, with other changes in between.

## Tried and dropped

| Option | Result |
|---|---|
| Flood joins to 32 neighbors at most, and repair from one that is not full | The peer through which 300 joined sent 5.7 MB instead of 7.8, but the last had the whole map after 10 rounds instead of 3. Most bytes are whole maps for peers that have no other neighbor yet. |
| A relay counts as full from 4 links, so that it serves fewer blocks | The busiest of 50 peers in the NAT mix stayed at 3.1 times the median. |
| A link is idle by itself, instead of a peer | 4.3 kB. A peer replaces a partner every 10 rounds, and each new link began with 8 rounds of reports. |

## Real processes

With 100 processes, 10,000 parameters and 1 s rounds, a peer-round took 50 ms before and 46 ms after, in simultaneous runs; the goal is 16.
With one stripe there is little polling to save, and the profile is flat: TLS and sockets 17%, answering an aggregator 12%, the serializer 11%, the store 6%, and constructors of frozen
dataclasses 6%. The same events cost about half as much in the simulator. Only far fewer messages would reach the goal.

## Not done

20,000 peers were not simulated: one round would take over 10 minutes of one core, and the flood of joins is quadratic. `benchmarks/fleet_costs.py`
measures the parts that grow instead. An owner's offers are the limit at 100,000. They would have to be formed into batches on their way to it.
