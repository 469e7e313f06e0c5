# Membership

## Problem

Partners must be random and mostly alive, the cost must not grow with the swarm, and the sides of a partition must meet
again after their views have forgotten each other.

## Decisions

- **A Cyclon view of 32.** The shuffle goes to the oldest entry, and the round's first offer shares that connection. In a
  small swarm the oldest entry is a fixed cycle, so there the offer goes to a random peer. A full member list, as in SWIM,
  would cost each of 20,000 phones 2,000 changes an hour; it was not built.
- **Lost contacts are retried rarely once the view is full.** One retry in four rounds would be a tenth of all dials, and
  most lost contacts are dead, against a target of 2%. The rate is 1 in 64 rounds. One success starts a reunion: both ends
  retry two more, which spreads only while most retries succeed. Dials to dead peers were 2.8% at ten times the stated
  churn in pairs, 1.6% in groups, and 0.4% at the stated churn (simulator, commit 5500aad).
- **A budget of one new connection in two seconds.** At 10 s rounds it does not bind, so every partner is fresh. At short
  rounds peers reuse up to 40 open connections, since a handshake costs as much CPU as a small share.
- **Timeouts follow progress.** A wait ends after the longest of 2 s, two rounds and four times the slowest recent reply,
  counted from the last bytes that arrived. A reply that is one round late already steers new exchanges elsewhere, so a
  paused peer costs its partners one round.

## A silent partition

On separate machines, a split that dropped packets nearly stopped mixing on both sides for its 110 s; the local tests had
reset connections instead. Half of all dials got no answer, and each used up a round or an epoch. Every timeout also
lengthened the next by a third, as did an owner's wait for stragglers, so timeouts climbed toward their cap of 120 s.

Now an attempt moves to another peer once its dial is a sixteenth of a round late, timeouts grow only when nobody at all
answers, and a stripe's wait is not measured. The three were measured together: 160 simulated peers, split after the
first round, distance from the side's mean after 12 rounds (median / worst).

| | Before | After |
|---|---|---|
| Pairs | 3e-1 / 7e-1 | 5e-2 / 1e-1 |
| Groups | 6e-2 / 3e-1 | 4e-4 / 3e-3 |

## The busiest peer after a mass start

The busiest of 20,000 processes sent 3.67 times the median's bytes. The summaries showed that 119 of the 125 machines had
exactly one peer above 2 times, whether or not it had a leaver, which ruled out heirs and heavy peers. The summaries do
name neither that peer nor the run's seeds, so the layout below is inferred. Simulations with 960 peers reached only 2.0.

2,560 simulated peers reproduced it: 16 machines start 160 peers each, and every peer has 4 local seeds and the first
peers of 3 other machines. A shuffle conserves entries only between full views. An empty view fills with copies, so the
seeds and each machine's earliest peers were in over 200 views instead of 32, which took over 30 rounds to decay. They
also became the anchors of up to 95 peers instead of 4, permanently.

The table gives the busiest peer's bytes over the median, in one run each, from 7 rounds after the last start. Each
handshake counts as 1,100 bytes at each end.

| Variant | 30 rounds | First 10 | Second 10 |
|---|---|---|---|
| Before | 3.70 | 5.12 | 3.47 |
| Drop seeds from a full view, and replace the first anchors by the next partners | 3.08 | 4.32 | 2.98 |
| The same, and do not forward seeds until then | 2.97 | 3.73 | 3.09 |
| An inbound dialer replaces the oldest entry | 2.13 | 3.38 | 1.98 |
| That, and inbound dialers replace the first anchors | 1.85 | 3.26 | 1.47 |
| That, and drop seeds from a full view | 1.59 | 2.52 | 1.39 |
| The same, but only once the view is full without them (chosen) | 1.70 | 3.01 | 1.42 |

Treating only the seeds moved the load to the next earliest peers. Inbound dialers work because every fast peer dials at
about the same rate, whatever its in-degree. The last row is slower than the one before it, but cannot shrink a full view
and so start the retries of a small swarm.

With the same two seeds for all 2,560 peers, the figure fell from 3.73 to 2.03: every peer must contact a seed. At 200
peers, in two runs each, rounds to converge were 35 and 39 against 35 and 38 with 10% slow peers, and 35 and 39 against
55 and 45 in groups. Dials to dead peers under churn fell from 2.1% to 1.5%. A split of 100 peers healed in a median of
17 rounds before and after. The cost is four more copies of each join record.

## No backoff for lost contacts

A peer whose view is not full dials one lost contact a round without end, and in a small swarm nearly all are dead. It
cannot tell a dead peer from one behind a partition, so any backoff delays healing. We simulated 4 peers with 8 dead
contacts, split in half for 100 rounds, with 30 seeds:

| Retries | Rounds from healing to agreement, median / worst |
|---|---|
| One a round (kept) | 12 / 16 |
| One in 8 rounds, from round 60 on | 13.5 / 28 |

A failed dial ends before any TLS handshake, so the saving would be a few packets a round.

## Wrong guesses

- Only a Hello revived a lost address. If another connection to that peer stayed open, there was no new Hello, so a peer
  kept an empty view and collected all the weight. The simulator found it.
- A seed was forgotten for good when it left, so a new peer at its address was never found.
- Opening returned as soon as the join was on the local disk. A peer destroyed in the next millisecond was unknown to the
  audit, and a first peer still thought itself alone. Opening now waits up to 2 s for a first copy of the join.
