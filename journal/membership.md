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

## Wrong guesses

- Only a Hello revived a lost address. If another connection to that peer stayed open, there was no new Hello, so a peer
  kept an empty view and collected all the weight. The simulator found it.
- A seed was forgotten for good when it left, so a new peer at its address was never found.
- Opening returned as soon as the join was on the local disk. A peer destroyed in the next millisecond was unknown to the
  audit, and a first peer still thought itself alone. Opening now waits up to 2 s for a first copy of the join.
