# Slow links

## Problem

A peer called itself slow if its rounds started late, or if one transfer took 2.5 rounds. A phone on a tenth of the bandwidth has normal timers and shorter transfers, so it kept adding sums, owning accounts and
serving blocks. With 3 such links of 24, the others made 0.25 steps a round ([H580](bugs/H580-slow-link-not-classified.md)). The simulator's slow peers had slow timers too, which hid that. It now has both kinds.

The rate of one transfer does not say whose link limits it. An aggregator with ten uploads gives each a tenth of its link, which is exactly a slow link's rate.

## Options

| Option | Verdict |
|---|---|
| A shorter duration as the threshold | A third of it still classified nobody, and it blames the partner of a slow peer. |
| The rate against a round's bytes alone | Rejected on paper. If all links are below it, nobody may aggregate, and the owner does all the work. |
| The highest recent rate against the neighbors' | Rejected on paper. An author that only uploads to busy aggregators never sees its link's rate. |
| Probes | Rejected on paper. They cost bytes in every run. |
| **Both ends exchange their best rate and their number of partners** | Chosen. A transfer bounds a link from above only if the other end had capacity to spare. |

A link is slow only if it is slow both for a round and against two partners. Relayed transfers, and those with a pause or a new connection, give only lower bounds.

There are two levels. A link that could not add ten uploads in time may still upload its own early enough, and a batch of slow authors costs every peer another block.

## Results

Simulated: 24 trainers with 1M uncompressed parameters, whose bytes are about those of 5M compressed ones. Links of 20 Mbit/s, some of which fall at the first step. Steps a round of a fast peer in rounds 1 to 8, and 9 to 24; one seed.

| Version | No slow link | 3 at 2 Mbit/s | 1 at 67 kbit/s |
|---|---|---|---|
| Before | Not run | 0.25, 0.25 | Not run |
| Measured links | 0.88, 1.00 | 0.38, 1.00 | 0.12, 0.00 |
| Also [late members drop out](block-drafts.md) | Not run | 0.57, 1.00 | 0.67, 1.00 |

Each slow link was classified within 4 rounds, and no fast one. Measuring alone cannot free a batch that already has the slow member. With three slow trainers, a fast peer's step cost 6.5 MB instead of 5.0, since their batches are further blocks.

Real processes: trainers on three cores of a busy machine, with 10 s rounds and no added delay. Three cores cannot run 5M parameters, so most rows have a smaller model on slower links.
Each figure is one run of 14 or 16 rounds, and gives a fast peer's steps a round.

| Peers, parameters, fast link | Slow links | Before | After |
|---|---|---|---|
| 24, 262,144, 4 Mbit/s | None | Not run | 1.00 |
| The same | 3 at a tenth | 0.50 | 0.93, 0.94 |
| 24, 2.1M, 10 Mbit/s | 3 at a tenth | Not run | 1.00; and 0.70 while other swarms shared its cores |
| 40, 32,768, 20 Mbit/s | 4 at a tenth | Not run | 1.00, also for the slow ones |

No fast peer was a leaf in any of about 3,900 samples. With 2.1M parameters, the model moved 1.6% and 2.8% further than the check of the receipts said. That check was wrong: two slow peers joined after training had begun, and it divided the earlier scales by the final weight.
With the weight that had joined at each publication, the receipts match the move if a slow peer's join took 0.6 or 2 rounds to spread, which was not recorded. Two real peers show the same error with a late join, and none without. One peer on 64 kbit/s left no record in either version, and both made 1.00 beside it.
If such a peer saves its first step together with ten fast ones, theirs are published after 2.3 rounds.

A tester put one of 13 real trainers behind a kernel token bucket, with 131,072 parameters and 5 s rounds. Each figure is one run, before or during the fix for [H771](bugs/H771-every-source-replaced.md), and gives a fast peer's steps a round.

| That peer's link | Rounds | Steps a round |
|---|---|---|
| 20 Mbit/s, like the others | 20 | 1.00 |
| 64 kbit/s from the start | 20 | 1.00 |
| Only its downloads at 64 kbit/s | 20 | 0.98; 0.70 if it is an owner |
| Only its uploads at 64 kbit/s | 20 | 0.70 and 0.50; [H772](bugs/H772-slow-uplink.md) |
| It falls to 64 kbit/s twice, for 4 rounds each | 20 | 0.95 |
| It falls for good in round 5 | 40 to 45 | 0.86 and 0.95; [0.60 and 0.67 if it is an owner](bugs/H14-slow-idle-owner.md#with-accounts) |

## Sources

A download is reviewed every quarter of a round, and moves if its source is three times slower than the peer's own part of its link. A fast peer waits up to a round for a fast source that is busy.
Heartbeats take the fastest path, and offers follow it back. Choosing a later, faster neighbor as the next hop could form loops, so a leaf forwards heartbeats 0.15 rounds late instead.

## Windows

Eight phones behind one relay of 2 Mbit/s each save a step of 2M uncompressed parameters. Rounds until all have the same model, for two or three seeds:

| Version | Rounds | Accounts opened | MB from the relay |
|---|---|---|---|
| Before these changes and the new scheduling | 45 to 47 | 0 | 80 |
| With both, and a fixed window | Over 70 | 33 to 48 | 153 to 160 |
| The same, and no source is ever replaced; one seed | Over 70 | 36 | 165 |
| A window that shrinks to one chunk | 53 to 54 | 0 | 81 |

One chunk leaves a single direct connection idle for a round trip after each, so only tunnels shrink that far. We did not trace which change made the fixed window fail, or why one stripe is now uploaded twice.

## Wrong guesses

- **Only chunked payloads need measuring.** A compressed stripe of a small model is inline. At 8 kbit/s even its first reply takes 13 rounds, so a reply that is still arriving counts too.
- **An inline reply must take a second to count.** On real processes, three slow links then lost their limit after 11 rounds, and the swarm lost a step.
- **Any byte shows a link's rate.** The simulator scales only model data, so manifests showed links six times too fast, and 40 of 100 equal links got a limit. It now caps the lower bound.
- **Another source is better than a slow one.** Behind one relay, all sources share a link, and the only direct one refuses. Downloads moved up to 1,100 times. A replacement must have another path, and must not have refused.

## Limits

A link that has carried nothing is unknown, and the first transfers wait for it. `mixing="pairs"` also keeps its own measure, for exchanges.
