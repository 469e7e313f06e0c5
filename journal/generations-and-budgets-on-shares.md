# Generations and budgets on labelled shares

[Generations](generations.md) and [budgets](budget.md) were built for persistent groups. This entry has what changed when the
engine replaced those. All figures are of single runs on a loaded machine.

## A switch

A switch used to convert every amount on a disk to `weight * model`. It is now one record that drops all accounts, and a new
engine: the map of joins carries the weight.

| Transfer of the pieces | Verdict |
|---|---|
| One message for each piece, as before | Not kept. It was a second mechanism for large payloads, and a holder that switched cut the whole piece. |
| The engine's calls | Not built. They reach only peers of one generation, and each switch replaces the engine. |
| **A second `Calls`, whose messages are wrapped in `PieceCall`** | Chosen. Chunks belong to a digest, so any holder continues a piece. |

Simulator, with the bytes of 5M parameters (18 MB in pieces):

| Swarm | Median peer, rounds | Last peer, rounds | Median MB sent | Busiest MB |
|---|---|---|---|---|
| 24 public peers | 1.75 | 2.0 | 16 | 41 |
| 60 public peers | 2.25 | 2.75 | 18 | 50 |
| 60 peers, 10% slow and 90% behind NAT | 3.5 | 18.75 | 18 | 237 |

The last row misses the 8 to 9 rounds of persistent groups. Only 8 of its peers were current before the publish, so the old
generation's catch-ups shared the links. In a similar run the busiest peer, the first seed, sent 183 MB and a tenth of one model in
pieces. Not tried: stopping the engine's downloads while the peer is outdated.

A piece of up to 32 KiB travels in the reply, so the limit of 3 uploads does not apply to it. With such pieces one of 24 peers sent
537 kB.

## Dormancy

A throttled peer runs the handover of a suspend, and then stops advancing its engine. It wakes with a new one, as after a restart.

- The network reserve for a leave is gone, because a leaver sends only rounded entries that are not final. With 5M parameters a peer
  left after spending the minimum budget, which closes H24.
- An opening used to copy the held mass, and now seals only what is unsealed. If the disk budget cannot pay for that, the run logs
  nothing but checkpoints. It must then neither renew its identity nor delete a blob, since its state is ahead of its log.
- Wrong guess: that the fixed overhead could fall from 480,000 to 100,000 parameters without groups. One checkpoint of 2 MB then
  throttled a small model. It is back at 480,000.

## Fault search

`tests/core/test_simulated_switches.py` mixes switches with joins, power loss, pauses, partitions and dormancy. Its first seeds
found an estimate whose `round_index` fell to -1, because a new peer's first heartbeat was older than the peer. After that fix 200
seeds passed, and so did 76 that also change `mixing`. Those have no adopter: the oracle cannot read one in pairs, and reported
33 false failures before we saw that.
