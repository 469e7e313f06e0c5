# Groups on a full link

## Problem

`pushsum bench --peers 128 --parameters 20000 --round-period 2 --slow-fraction 0.1 --no-convergence --phase tracking`
scales the link to 100 kB a round, and a slow peer's to 10 kB. Handshakes and control messages do not scale. The median
error was 0.95 and the worst 3.7, and the swarm never converged.

The known cause was that the one stripe's owner needs 240 kB a round. That guess was incomplete: with 4 or 8 stripes the
collapse was worse, and groups had not formed even before the first update. Counting bytes by message type showed the
busiest peer queuing 229 kB of configurations a round.

The simulator did not show this, because its handshakes and control messages take no share of a link. The table is from a
throwaway copy of its network with the real rate limiter and 2 kB handshakes. Each row is one or two seeds with plain
uploads, and includes the rows above it.

## Changes

| Change | Result |
|---|---|
| zlib on long headers; at most two unconfirmed configurations; no upload behind an unacknowledged one | On real peers, 1.6 kB a configuration instead of 4.8. Still no convergence, with 1, 4 or 8 stripes. |
| Configuration deltas; a member divides its upload's duration by the members for each stripe | Groups that had formed on a fast link stay whole. Before, members took a slow owner for their own slowness, and the coordinator's role passed from one to the next. |
| A handshake outlasts a timeout; the halves of a split need not merge when one member leaves; a member waits for the coordinator that a split names | Groups form within about 16 rounds. Before, about 100 dials timed out in every round. |
| Five stripes | Median 0.27 to 0.29. Slow peers still never converge. |
| Three more rounds before a slow member's connections fail; no optional dials while round trips are long | Converges in 54 rounds. Before, a slow member that was dropped once dialed all 39 others, and stayed in handshakes. |

On real peers the median is then 0.24, 0.33 and 0.32 for seeds 0 to 2, which misses 0.3 twice. The worst is 0.61 to 0.72.
With masks, whose uploads are three times larger, seed 2 gave 0.58 and 0.75. All four runs converged.

Of simulator seeds 1,000 to 1,399, none failed with these changes and one failed without them.

## How many stripes

| Stripes | Median error | |
|---|---|---|
| 1 | 0.59 | One fine publish takes 6 rounds. The error was 0.03 after 60 rounds. |
| 3, with `group_size=16` | About 0.4 | Groups form in 4 rounds, but gossip among 12 groups does not finish in one. |
| 4 | About 0.33 | |
| **5** | 0.27 | |
| 8 | About 0.23 | On real peers and an overloaded machine, seed 1 gave 0.34 and 1.69, and did not converge in 100 rounds. The cause is unknown. |

An owner's load depends on the count alone, so every model of 16,384 values or more now has at least five. At 10,000 values
a second stripe raised the CPU of a peer-round from 14.2 to 19.1 ms, so smaller models keep one. That threshold was chosen
between the sizes of the two benchmarks. A real 20 Mbit/s link needs no extra stripes at either size.

## Tried and dropped

| Option | Result |
|---|---|
| A fixed timeout of 10 s | No timeouts, but groups still never settled. |
| Round-trip estimates that decay by time instead of by reply | Timeouts of 12 s, and slower formation. |
| Handshakes and slow members get three and four timeouts | 5 and 6 of 200 simulator seeds failed, against none. With short rounds a timeout is many rounds, so both are now limited in rounds. |
| Every dial outlasts a timeout | A healed partition converged too late. Now only a dial that has reached its host does. |
| Pausing publishes when few stripes overload their owners | No gain: 0.35 to 0.53 with four stripes and groups of 45. |
| Members forward publishes | Not built: the uploads alone are 1.6 times the owner's link. |
