# Group formation

Persistent groups passed their scripted tests, but the fault search still found swarms that did not converge. This
entry lists the causes. Any change of timing gives a seed another run, so a seed shows its fault only at the commit
where it was found. The scripted tests are in `tests/protocol/test_formation.py` and `test_nat.py`.

| Code | Seeds | Failed | Of those, in liveness, Current or Same model |
|---|---|---|---|
| a54f943, without the NAT faults | 10000 to 11199 | 19 | 16 |
| With the NAT faults, the first six fixes below and `groups/heavy_shares.py` | 10000 to 10799 | 10 | 8 |
| 71e27ba | 10000 to 11199 | 10 | 10 |
| 71e27ba | 15000 to 15599, not run before | 4 | 3 |

The ledger was fixed over the same commits, and the fixes were not measured one by one.

## Causes

| Seed | Cause | Fix |
|---|---|---|
| 10440 | Any payload on a connection kept a member in its former group, whose stripe it never served. | A member that answers pings and sends no report is removed. Both wait behind the same payloads. |
| 341 | A partition raised a member's timeout to 120 s. Its heartbeat followed, so its coordinator kept removing it. | Heartbeats follow the shortest timeout. The backoff ends with the first answer. |
| 10172 | A redirect to the coordinator that had once failed started the failover again, for ever. | A redirect's target is tried anew, and a failover ends after four timeouts. |
| 10490 | An owner's first publish after sleep made it current. | A mix is dated by the last message of a member or partner. |
| 378 | On slow links, an exchange timed out behind its own payload, and the next one added to the queue. | An open exchange has half a timeout. |
| 10444 | A new owner gossiped before the previous owner's sum arrived, and got an update twice. | It waits a quarter of a timeout. |
| 10246, 11560 | A tunnel kept a slow relay, or outlived one end's becoming public. | Tunnels are rerouted, or replaced by a dial. |
| 10208 | Former occupants of an address filled the views. | A connected occupant displaces them. |
| 11634 | A group of three times the maximum did not split while any member lacked any weight. | Only a lack of half counts. |
| 12484 | One slow owner served 37 syncs at once, so no member could take over a stripe. | Two members sync for each that has, the most capable first. A group that is not mixed does not publish meanwhile. |
| 11069, 10262 | A phone that lacked weight never saw the group that held it, which had no public member. | A shuffle's reply names one other group. |
| 29905 | A starved group waited out the departure timeout beside a heavy group with no surplus, and magnified an update 56 times. | It merges into any group of twice its weight, and no split leaves a half that light. |
| 24 | A late returned part repeated an update in a light, stale group, which became current before it had gossiped. | Such a group gets one round of gossip first. A group that is not stale can still count a late share twice. |
| 10341 | Two connected peers that both counted themselves unreachable never formed a group. | After a timeout, a group also merges into an unreachable one to whose coordinator it is connected. |
| 27810 | A pause during a dial counted as a round trip, so the next lost dial took 27 s to time out. | The round trip is measured from the end of the pause. |
| 25443 | A clone and its original displaced each other's connection to their only neighbor, whose evidence went only to the displaced one. | The new connection gets the other's lineage too. |
| Real peers | Seven of ten peers resumed together, and an update counted up to 1.8 times. Inferred from the history: the coordinator passed on its role while most weight was in transit to it, and owners took uploads meant for that weight. | A slow coordinator keeps its role while weight moves, and an owner checks the group's weight itself. |
| Scripted | The only seed of 100 peers stayed in 38 to 57 of their views of 32, over ten runs (29 to 52 before the five fixes above). | A full view takes a seed only from the seed itself: 7 to 18. |
| Scripted | A last peer that restarted forgot that its seeds had left, and was never current. | They are derived from its saved observations. |
| Scripted | After the last public peer died, one stripe's owners stayed in two sets. | That other group also becomes a gossip partner. |
| Scripted | Only the rendezvous connection had a keepalive. | Every silent connection of a peer behind NAT is pinged. |
| Scripted | 500 introductions caused 495 punches in 5 s. | At most 64 in a timeout. |
| NAT lab | A dial from another local port counted as a symmetric NAT, and an old connection held a punch's ports. | Only the punch port is compared, and the old connection is closed. The simulator models neither. |

With 200 peers, 10% of them slow, convergence took 31.0, 27.5 and 26.6 MB a peer on three seeds, against 33.7, 27.1
and 27.7 MB without the changes to `gossip.py`. On a fourth seed, the changes until then together took 27.8 against 25.3 MB.

## What failed

- **Trying each successor once** ends a failover, but only after one timeout for each member.
- **Publishing only in a mixed group** held back a heavy stale member's installments, which then entered all at once.
- **Skipping a publish while any member lacks the previous one** passed 1 of 7 failing seeds, and makes fast peers wait.
- **Reading the other group from one shuffle in four** fixed seed 11069 but not 10262.

## What remains

Of the 14 failures at 71e27ba, 11 are in convergence, progress or handover progress. In 9 of those, one host queued
bytes for at least 30 of the last 57 rounds of its uplink. In the traces that were read, one payload took up to several
rounds, and reports and introductions waited behind it.
Seeds 10064 and 10474 have a full downlink instead: a slow host was receiving payloads for over 550 of the last 600 s.
In 9425, a leaver's confirmation waits behind a delivery that takes 18 s.
Two failures are in Same model ([model check](model-check.md)), and one is a stale share that is not counted.

After the fix for seed 29905, 6 of the seeds 10000 to 10449 failed.

After the fixes for seeds 24 to 25443, 2 of the seeds 40000 to 40399 failed. Real peers with weights of 1 to 1,000 still
broke Same model, in one run each: by 1.13 after the mass resumption, when the group split, and by 1.51 under partitions
and kills. Neither was traced.

The search lowers the payload scale on healing, but not for payloads that are already queued. Those alone kept seed
13621's only slow owner busy for the whole convergence limit.

## From 230 failing seeds in 16,000 to 1 in 5,000

The changes below, and those in [late mass](late-mass.md), were measured together; each names the seed's symptom.

| Cause | Fix |
|---|---|
| Most failures were swarms of only slow peers whose bytes could not move in 60 rounds. With no limit they took 2 to 13 broadcasts of the model. | The check was wrong. Saturated rounds no longer count, up to 12 broadcasts ([second reading](second-reading.md)). |
| A starved group merged, and the merged group split into the same halves. | Splitting and merging use one predicate. |
| A coordinator handed its role to an inherited entry of a dead incarnation, which redirected back. | It hands over only to a member that has reported. |
| Two groups merged into each other for ever. | A random pause after a redirect to oneself. |
| A group broke up to join a dead coordinator. | It confirms the coordinator first. |
| With only slow owners, a rotation cost more than the 64 rounds until the next. | Only fast members rotate. |
| A lone peer restarted its wait for weight at each reconfiguration. | It restarts only when it gains a partner, or the group loses weight. |
| A slow peer asked for a leaver's successor once in ten rounds. | Outboxes are reviewed in every swarm round. |
| A handover waited the departure timeout for missing weight. | After two rounds the update stays pending. |
| An owner's outbox for a member on a very slow link grew without bound: 202 shares in 150 rounds. | The member leaves until it has caught up: under 140. Detecting it by the shares' age was too late (150). |
