# Which connections does a peer need to open?

**Problem.** With 20,000 real public trainers, each peer made 160 handshakes in 28 rounds, at about 4 ms of CPU each, and a seed held up to 15,000 connections ([K26](bugs/K26-hot-spots.md)). With 2,000 behind NAT, a round made 0.60 steps.

All figures below are from the simulator, with 160 trainers, five dedicated seeds and one stripe, over 12 rounds. Each is one run.

## Public peers

| Dials, by caller | Before | After | Change |
|---|---|---|---|
| Shuffles | 2,187 | 634 | A full view dials once in 4 rounds, and otherwise shuffles on open connections. |
| Visits to seeds | 1,286 | 254 | The interval of 2 rounds grows with the seed's connections over 8, up to 64 rounds, but not beyond the number of public peers that the visitor knows. |
| The peer that each visit names | 1,300 | 253 | The same. |
| Calls | 1,456 | 1,412 | These need a batch that keeps its aggregator. |
| Partners | 189 | 177 | |
| **Handshakes a peer and round** | **2.43** | **1.03** | |
| A seed's connections | 57 to 79 | 17 to 27 | |

A seed's load and the interval limit each other, so its connections grow with the square root of the public peers, and then linearly: by that rule, 250 at 20,000. A lone public host still visits every 2 rounds, so the seeds always know it.

**The start.** With 20,000 real peers that started within 80 s, each seed made 24,000 handshakes at up to 300 a second, and opening took 6.3 s at the median. Every peer dialed all five seeds, and one dialed back.
A peer now dials three, and leaves the others to its visits once it has found the swarm. That should be four handshakes for six, and has not been run at that size. Afterwards, one of that run's seeds fell to 157 connections.

**Rejected: a longer idle timeout** of 12 rounds for connections that have carried a call. The "after" column has it. It saved 3% of the calls' dials, and behind NAT 15% of the punches, but raised the mean number of connections from 23 to 34.
With 8 stripes that approaches the 96 at which a peer is avoided.

## Behind NAT

The 21,618 failed dials of the run with 2,000 match the retries of its only public peer, once a round by every peer while that was paused. That is an inference from the code and the counts. They delay no call. The routes did:

| Cost | Change | Effect |
|---|---|---|
| A search asked the rendezvous only once four random neighbors had answered. After a tenth has gone silent, that is a wait of 2.7 s in a third of all searches. | Once most have answered, the rest get as long again. | 3.3 s to under 1.5 s in the test. |
| A punch with a symmetric NAT ran for 2.7 s before the tunnel. | An introduction says that an end is symmetric, and the punch gets a third. | With 14% such phones, a route's p90 fell from 3.3 s to 1.6 s. |
| Most punches in a large swarm dialed the other end's seed, which thus got a handshake for each. | The initiator's seed passes the request on. | No dial. It does not show at 160 peers, where a neighbor is usually connected to both. |

A request through two seeds has no LAN address, so two phones behind one router that lacks hairpinning get a tunnel first, and punch at its review.
If the other end has left its seed, the request gets no answer, and the old search follows after 2.7 s.

## A lone public member

A first fix delayed the next dial after a shuffle with a crowded peer. A run of 2,000 real peers showed that this was wrong: its only public peer stayed at its limit of 768 connections, and used 1.2 to 2.4 s of CPU a round.
A phone that was *connected* to it shuffled with it in every round, so the connection was never idle. Those that it refused retried in every round.

If there are over 96 members for each public peer that a phone knows, it now uses its view and its lost addresses with a probability that gives each about 8 contacts a round from the whole swarm. One success heals a partition,
and a phone with fewer than three connections is exempt. Such a peer is also no random partner, and replaces a seed as a rendezvous only up to 48 connections.
With 400 simulated phones, its connections fell from 385 to 139, and to 115 nine rounds later. Sleeping members count too, so at night the rate is lower.

**What remains.** A lone public member is still the preferred relay of all phones that cannot punch. With 14% of those, it had about 380 sockets, tunnels included.
