# How soon is a dead or slow owner replaced?

**Problem.** A step's p99 latency should be at most 4 rounds when all owners go silent. With 20,000 real trainers it was 7.0. An owner counted as alive for 1.5 rounds and one timeout
(0.8 rounds) after its heartbeat. A lottery followed, in which the number of peers that open an account doubles in each step, and whose wait grows with the members that are asleep.

## Deputies

While the swarm trains, each heartbeat names three of the owner's neighbors, in 2 bytes each. A deputy pings the owner after 0.1 rounds of silence, and waits 0.4 rounds for any message.
It then pings its other neighbors, to show that its own link works and that it has read its sockets, and opens an account. The second and third deputy ping less often and wait 0.2 and 0.4 rounds longer.
If all three are gone, the lottery remains.

The new account is younger, so the silent owner's heartbeat would still be preferred. The deputy's heartbeat therefore *voids* it, up to the version that the deputy had.
As in SWIM, a running owner refutes that with one more heartbeat. It never voids its own, so it keeps its collections, and the deputy hands the empty account over.
A false failover thus costs three empty blocks, and each offer is sent twice more.

| Option | Result |
|---|---|
| **Named deputies that ping** | Chosen. A ping also measures the owner's delay, which lengthens the timeout under load. |
| The owner sends beacons | Not built. Half the messages, but no measurement. |
| Every neighbor watches | Not built. It needs a lottery again, among up to hundreds for a crowded owner. |
| More frequent heartbeats | Not built. Each costs every peer a message on every link, and pings cost four peers a stripe. |
| Deputies for plain updates too | Not built. Idle peers would pay for the pings, and a false failover puts uploads in doubt. |

**Real peers.** 36 trainers on 2 cores, with one stripe and rounds of 4 s. In round 5 of 12, a tenth and the owner were paused. The two versions ran at the same time on separate cores.
The new one has the other changes to collections too, and the outage came between two collections, which is the easy case.

| Run | Worst round's p99, in rounds: before | After | Steps a round: before | After |
|---|---|---|---|---|
| Public, seed 1 | 2.95 | 1.37 | 0.83 | 1.00 |
| Public, seed 2 | 3.10 | 1.45 | 0.83 | 1.00 |
| One public peer, seed 3 | 3.31 | 1.31 | 0.83 | 1.00 |

**Simulated,** with 40 trainers and the fault at three phases of a round:

| Fault | p99, in rounds: before | After |
|---|---|---|
| All 8 owners and a tenth go silent | 2.7, 2.9, 3.2 | 1.1, 1.5, 2.7 |
| The one owner pauses for 0.7 rounds | 1.0, 1.3, 1.6 | 1.05, 2.35, 2.6 |
| It pauses for 1.2 rounds | 1.45, 1.8, 2.1 | 1.35, 1.6, 1.95 |
| A tenth of 150 go silent, but not the owner | | 1.25, 1.85, 1.9 |

In a trace of the first fault, all stripes had an owner after 0.44 to 0.62 rounds. The rest was the lost collection, and members that the next one dropped.
A pause is a false failover. None caused a merge, but one costs a round if both owners invite the same authors at once. With starved cores there was none: four runs had 32 to 64 real trainers on one core, and made 0.2 to 0.55 steps a round.

**Wrong guesses.** The deadline was first computed anew in each batch. The overlay's own timeout then closed the connection and marked the owner as overloaded, which moved the third deputy's deadline by 4 rounds.
And a deputy whose link to a running owner was broken took over in every round, since the owner still named it. It now waits until it has heard that owner directly.

**The trainers' announcements** reach a new owner after its first heartbeat ([divisor](divisor.md)). Its first step block is therefore written no sooner than half a timeout after the failover, about the time that its first collection takes.
A trainer that is silent throughout is still unknown to it. Sending the deputies the table would cost the owner 21 bytes a trainer for each change.

## The lottery's step

`benchmarks/step_latency.py owners`, before there were deputies, with 100 simulated peers, 10% slow, one stripe, seeds 0 to 2:

| Step, in rounds | p99, in rounds | Accounts opened |
|---|---|---|
| 0.4 | 3.11, 3.40, 3.45 | 1 |
| **0.2** | 2.90, 3.05, 2.95 | 1 |
| 0.1 | 2.75, 3.00, 2.80 | 1 |

A step must outlast the flood of a heartbeat, which takes more hops at 20,000 peers and queues behind chunks. So we kept a margin, and tied the step to a quarter of the timeout.

## Planned transfers

We expected to need the successor's consent in advance, and a way to hand over open collections. Measurement showed otherwise. A transfer follows a block at once, so the successor's heartbeat reaches the trainers
before that block does, and their next offers go to it. In the simulator, over 32 rounds, with drafts of blocks:

| Swarm | Steps a fast peer and round, with no transfer | With one in 8 rounds |
|---|---|---|
| 24 trainers, 8 stripes, 700,000 parameters | 1.00 | 1.00 |
| 100 trainers, one stripe, a fifth on slow links | 0.93 | 0.92 |

One stall was real: an owner that was draining started no collection of steps while any collection of joins or updates was open. Steps now drain last.
If slow steps end the drain between two fast blocks, the pending offers are still repeated for the successor. That was not measured.

**Spreading stripes** applied only from 64 members. With 12 trainers and 8 stripes, it changed neither the rate nor the latency, with or without crash loops. It now applies to every owner of more than two stripes.
Applying it to an owner of two gains at most 2 rounds, once.

## Slow owners

**A slow owner** asked its successor for consent, and the reply waited behind its downloads. On a link of 0.1 bytes a parameter and round it kept its stripe for
50 rounds with masks, and for over 60 without. It now transfers after half a round without a reply, which is safe.
Without masks, the successor then still waited for the last block, until [polls stopped repeating queued replies](catching-up.md) ([H14](bugs/H14-slow-idle-owner.md)).

**A throttled owner,** which is paused for most of each timeout, now avoids the role after six late rounds in a row ([H47](bugs/H47-throttled-owner.md)).

**Three earlier fixes had no entry.** An owner whose collection of fast authors takes 4 rounds passes its role to a peer of the same capability. A step has one grid and
one bound for each tensor, because a bound for each segment showed an aggregator who had changed a rare word's rows. The author of a first step counts as a
trainer in that block's divisor, before its join says so.
