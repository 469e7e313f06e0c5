# Reachability that is not transitive

## Problem

A public peer was only ever dialed. Nine real peers, of which one had both address families and the others one each, stayed at an
error of 0.29 for 500 rounds, all marked current: shares between the families had been committed, and could never be delivered.
The simulator could not show it, because every host reached every public host.

## Options

| Option | Result |
|---|---|
| Demote the owners that a member cannot reach | Already there. It does nothing for shares that are committed. |
| Search for a relay once the dial has timed out | Not built: behind a firewall that drops packets, it adds a whole timeout to each connection. |
| Search once the dial has failed, or has had no answer for a third of a timeout | Chosen. The nine peers reach 3.3e-4. |

A peer now counts as failed when both its dial and the search have failed. An established connection that falls silent counts as
both, so that failover does not wait for a relay. An address that has failed is dialed again at the tunnel's reviews.

## The fault search

A tenth of the seeds get address families, and a tenth blocked pairs, from a separate random stream. Both last until the healed
swarm has converged. At first they also lasted through the final partition or leave, and 6 of 184 seeds failed. That step
can remove the only common neighbor, so the routes now return before it, and those seeds pass.

Bandwidth remains a limit, since groups form without regard to routes. In seed 106, relaying took 77% of the only dual-stack host's
link and its own traffic the rest, and two of ten peers were still stale after 60 rounds. They reported that.

## No common neighbor

One relay is not enough. A group can span peers that are further apart, and a phone's rendezvous may be blocked for the peer that
needs it. The hardest case is a line in which each peer reaches only the next. These are simulated lines of 4, 5 and 8 peers, with
group sizes of 4 and 48, and rounds of 0.5 and 10 s:

| Design | Runs that converged |
|---|---|
| One relay, which dials the target if needed | 9 of 48, and none with 5 or 8 peers |
| A chain of relays, found by a self-avoiding random walk | 42 of 48 |
| That, and gossip partners from any group that a neighbor names | 45 of 48: walks reached dead ends, and a share is retried only every 8 rounds |
| A depth-first search, and shuffles through relays when the view has too few contacts | 96 of 96, within 23 rounds. Chosen. |

Most targets of a failed search are gone, so a first attempt visits one neighbor and only a repeated one visits 12. Nothing waits for
either. Flooding was not built, because each dead peer would cost a message on every connection. Tunnels inside tunnels were not built,
because a relay already joins any two connections by their token.

`python benchmarks/partial_reachability.py --seeds 8` simulates 24 peers, all public or three quarters behind NAT:

| Routes | Rounds to converge, 32 runs each |
|---|---|
| All | 2 to 4 |
| Two address families and one dual-stack peer | 2 to 12 |
| Up to half of all pairs blocked | 2 to 10 |
