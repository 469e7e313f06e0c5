# H14: an idle peer on a slow link stalled its group

**Found by.** A language model's independent check of the network.

**Symptom.** Each update of four fast peers took tens of rounds.

**Cause.** A peer measured its link only by its own uploads. And in a round in which only the upload to the slow owner ended, a fast peer took that duration as its own.

**Fix.** A member uses the fastest of its last uploads to each owner. An owner is slow if its transfers with all fast members were overdue in two rounds of eight.

**Test.** `tests/protocol/test_owner_links.py`.

**Cost.** That verdict expires after 64 rounds, and after twice as many each further time, so such a peer can stall its group again for one transfer.

## With accounts

**Symptom.** In the simulator, the link of an idle owner of two stripes fell to a 300th. The next updates of four fast peers took 24 rounds, even once the owner measured its link within 1.4.

**Cause.** The owner waited 3 rounds for its successor's consent, and wrote the transfer. Requests for that block then queued behind its downloads. Its heartbeats expired, but a peer that was catching up opened no account.

**Fix.** It waits half a round for consent. A peer that has synced in this run takes the role without the blocks that only slow neighbors have, as it would in a partition. The same case takes 4.7 rounds, and 14 peers take 4.4 to 5.8.

**Test.** `tests/protocol/test_slow_owner.py`.

**What remains.** The measurement takes 1.4 to 6 rounds and the heartbeat up to 2.3 more, so the delay can exceed 4 rounds, once. A swarm's first step block still waits for every neighbor's blocks (25 rounds in that case),
since a model without them could be another origin, whose steps are dropped.

On real processes behind a kernel token bucket, an owner that fell to 64 kbit/s during training stopped 12 fast trainers for 12 to 16 rounds, in three runs with 131,072 parameters. Before links were measured, one run lost about 27.
All its payloads were inline. We infer that its partners had therefore measured no rate to compare with, and that no payload took the whole round that counts without one.

## With inline replies measured

Since [H772](H772-slow-uplink.md), that owner does measure its link. In two runs, with the ownership of one stripe forced on it until its link fell, the others lost 4 and 12 rounds.

**Cause.** A deputy replaced it within about a round, and in one run published a block. Then a heartbeat of the slow owner left its queue. Its account is older, so all peers went back to it, and the deputy gave up its own.
It found its limit 3 and 6 rounds later, and its successor then had to download its last block from it.

**Failed attempt.** An owner that finds one of its heartbeats voided, and has not been paused, became a leaf for 8 rounds, and so passed the role on at once. In three runs the others lost 8, 10 and over 13 rounds.
The slow owner learned of the void late or never, since its connections timed out. In one run, fast owners became leaves instead.

A deputy cannot simply keep the role either. In those runs the slow peer, as a deputy of other stripes, replaced their fast owners, which then took the role back in the same way. Each side sees only silence, and then a late message.
