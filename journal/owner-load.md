# What 20,000 trainers cost an owner

## The problem

Among 20,000 real trainers, an owner computed for 3 to 6 s a round, and for 1.3 to 2.7 s once nobody trained. That time is on every step's critical path. The target was 1 s.

`benchmarks/owner_load.py` reproduces it. A real owner and 8 real neighbors run in the simulator, and code every frame. Each round, 20,000 synthetic offers reach the neighbors within 4 s, in lists of 4.
A stub answers for the aggregators. TLS, sockets and the disk are missing, and so is the cost of cold caches between wake-ups, so a real owner needs more, above all for each message.

In a profile of dbf65264, a full `advance` after each of the 5,000 lists took about 35%, decoding and checking JSON 25%, the pending offers and the trainer table 15%, and starting and settling the collections 15%.

**The idle owner** has no work that grows with the members: with 20,000 joins and no offers it takes 5 to 14 ms a round, before and after. Its time fits the renewals of trainers that have stopped without closing. In the simulator,
each sends one about every third round until its announcement is stale, and 20,000 renewals took 1.9 to 2.0 s. That is an inference, since the real owner was not profiled.

## Results

Three seeds of three rounds, old and new alternately, on a 32-core Xeon that other work kept saturated, so that one run's speed varied by half.

| For 20,000 offers | dbf65264 | 3d9106b4 |
|---|---|---|
| Steps: the owner's CPU | 2.85 to 4.08 s | 0.64 to 1.31 s, median 0.93 |
| Offers for each step, among 24 simulated trainers | 2 | 1 |
| Lists, and their bytes | 5,000, 2.03 MB | 220 to 310, 0.87 MB |
| Plans | 0.50 MB | 0.37 MB |
| Decoding all plans once | 54 to 82 ms, or 170 with a garbage collection | 26 to 49 ms |
| A forwarder of a sixth to a half of them | 0.29 to 0.87 s | 0.13 to 0.44 s |
| Renewals only | 1.87 to 2.01 s | 0.22 to 0.37 s |
| Plain updates | 2.46 to 2.94 s | 0.57 to 0.72 s |
| Steps in lists of 1 over the whole round, one seed | 5.6 to 7.2 s | 0.62 to 0.88 s |

In the last row, neither version summed all steps in each round. A window of metrics adds 0.9 s to the owner of stripe 0, once in 6 rounds. 100,000 trainers take 3.9 to 5.8 s.

## The changes

| Change | What it gains |
|---|---|
| After 32 lists, a forwarder sends, and an owner advances, once in 0.01 round. A peer's own offers never wait. | Without it and with all else, 2.2 to 3.3 s and 1.56 MB. It costs up to 0.01 round at each busy hop, and nothing at the end of a burst. |
| Offers are packed rows in one zlib stream, and what many have in common stays JSON. | With the first change, 1.1 to 1.6 s. By itself, 2.03 to 1.56 MB. Decoding takes 8 us an offer. |
| The trainer table is packed rows that a block reads as one array. | With it, 0.9 to 1.3 s. On 22,329 random blocks it gave the old table's results, within 1e-12. |
| Equal announcements are one object. | Garbage collection fell from 0.23 to 0.13 s a round. |
| Plans are columns. | 24 to 18.5 bytes a member. |
| A pending offer is checked again only after a block. | A tenth of the profile, all of it between the last offer and the plan. |
| [Repeats](../src/pushsum/aggregation/offer_repeats.py) follow invitations, at every swarm size. | Half of all step offers. A simulated start of 300 peers took as many rounds and no more bytes. |

## Options that were not taken

- **Forwarders that do not decode.** An owner could not tell who had sent a malformed row. Each hop also translates loopback addresses, and notes which neighbor has named a peer behind NAT, which introductions follow.
  The same holds for plans. Decoding and encoding take about 12 us an offer.
- **Pending offers as columns.** A pass over 20,000 objects takes 1 to 10 ms, so the collector's rules stay plain Python. The rest of the cost is spread out: decoding with its garbage collection 35%, taking offers in 20%,
  starting collections 20% and settling 10%. Columns from the wire to the plan are the next step if 1 s is too much. They were not built.
- **A repeat at each block that lacks the author.** Every block of slow trainers would make all fast ones repeat. Collections are a round apart, so a repeat within a round is in time for the next.
- **An acknowledgment in the heartbeat,** such as the ids of the open collections. It would need no intervals, but each change would turn every peer's short renewal into a complete report.
  Without it, a collection that fails whole, with no block, is repeated 2 to 2.5 rounds after its invitations.

Pairs has no invitations, and still repeats its offers at each heartbeat.
