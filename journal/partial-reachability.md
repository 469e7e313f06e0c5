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
