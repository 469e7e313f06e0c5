# Dedicated seeds

## Problem

A fleet needed about 200 public peers for 20,000 phones. Each was a full member: it was the preferred owner and neighbor, held the model, and stopped at 768
connections. Views held only public peers, so phones without one could not find each other.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a seed? | `Overlay` and `DocumentGossip` under the ordinary batch loop, with no engine | A member with zero weight and a low capability: it would hold and serve the model, and every layer would need a case for it |
| How do the layers above avoid it? | Iterating `Connections` omits seeds | A check in each of about 15 loops. One missed check makes a phone count as connected to its swarm |
| How do phones find each other? | A seed names random connected peers. Each phone asks the next seed every 32 rounds, sooner with few connections, and connects to one | Phones in the view: they are gone by morning, and saved contacts would be useless |
| Who introduces? | The target's rendezvous, which the initiator dials | Forwarding between seeds would save 1.7 of 2.7 connections for each phone. Not built: a connection costs 40 kB, and the direct answer shows at once that a peer is gone |
| Without any seed? | The request follows the connections on which the target was last named, which is the path of its offer or heartbeat. The ends then punch | The earlier blind search of 12 peers ended in a chain of relays, and cannot find one peer among thousands |
| Who founds, if every phone adopts? | Any adopter whose seeds all say that no peer has ever joined, after 4 rounds of their uptime. A seed saves that one bit | Never: default trainers would time out forever. "Nobody is online": a new phone at noon would add its untrained model |

The rejected options were judged by reading the code, and not measured. The figures are in [performance](../docs/performance.md#seeds).

## What limits a seed

Relaying. The plan was that phones which cannot punch use reachable phones first, and they do if any is public or shares IPv6 with them. But a phone behind symmetric
NAT has no direct connection to any punchable phone, so with no public peer every byte of it crosses a seed. One dense update relayed 28 MB for each such phone, 1.5 times what
a phone sends. A core relays 150 MB/s, since it decrypts and encrypts the outer TLS in Python.

## Wrong guesses

- The first simulation did not converge in 30 rounds. It had scaled one stripe to 5M parameters, and the seeds were not the cause.
- With a tenth of the phones slow and all 200 joining before the first account had opened, one dense update took 41 rounds. No account had a shared model, so every join
  went up as masked mass first. With two founders and no slow phone it takes 4 at 100 phones. The two causes were not separated.
- "Half of the tunnels close when a public peer joins" was no fault. The count falls from 30 to between 20 and 23 with no new peer, as the tunnels of the joins become idle.
  With one it falls to between 15 and 19, because phones replace relayed partners. Only idle tunnels close.

## Related fixes

| Change | Before | After |
|---|---|---|
| A failed dial to a seed starts two untried ones at once, and opening waits for the join's copy after a slow first dial | With 15 of 16 seeds dead, 3 of 4 runs opened with no copy | None |
| A peer that has switched generation reconnects to its former partners (50 peers, 94% behind NAT) | Median 6.5 rounds, last 8 | 3.1 and 7 |
| A source frees the upload slot of a peer that has disconnected | 3.1 and 7 | 3.0 and 4.25 |
| A phone's only direct connection gets a second timeout | A pause of 1.5 rounds closed it | It stays. A changed address is noticed 0.8 rounds later |
