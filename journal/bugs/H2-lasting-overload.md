# H2: overload outlasted its cause (partly open)

**Found by.** An earlier check by a language model.

**Symptom.** 96 peers that fit two cores stayed overloaded for over 30 rounds after CPU contention or a mass restart had ended.

**Cause.** Timeouts caused regrouping and TLS handshakes, whose CPU time caused more timeouts.

- A peer had one estimate of the round trip, so quick neighbors erased what its rendezvous, coordinator and owners had shown.
- A member that lost its coordinator connected to all other members.
- A new owner, busy with the handshakes of all members, was demoted as unreachable, and so was its successor.
- Each connected member was asked in every round whether it was idle, which a member never is.

**Fix.** `overlay/overload.py` keeps a round trip for each peer, the peer's own stalls, and a slow average of both. They lengthen the
timeouts, slow the retries and limit optional handshakes. A failover dials three candidates at first, and a demotion needs a failed attempt.

The simulator now charges processor time. 64 peers, 4 of them public, shared one core. They had 20 rounds at 4 or 8 times its capacity, and
then 0.8 times. Recovery means that all mix, with under 16 handshakes a round.

| Version | Rounds to recover, at most 60 |
|---|---|
| Before | None, in one run |
| Only round trips for each peer, and longer handshakes | None in 40, in three runs |
| All but the slow average | 20, 20, 30, 45, 60, 60: the split after the recovery restarted the loop |
| All | 20, 20, 20, 25, 25, 25 |

The reproduction with real processes gave no verdict: on a shared machine, its baseline was overloaded before and after a first version of the fix.

**On labelled shares.** No regrouping remains, and overload ends within 10 rounds with no further change. One run each:

| Peers | Cause | Handshakes a round: before, rounds 1 to 5 after it, rounds 6 to 10 |
|---|---|---|
| 96 real, on two cores, 4 s rounds | 20 rounds beside 16 busy processes | 54, 134, 59 |
| The same | A restart of 86 | 60, 92, 47 |
| 40 simulated, on one core | 20 rounds at 6 times its capacity | 6, 20, 9 |
| The same | A restart of 36 | 6, 38, 3 |

No real peer timed out in rounds 6 to 10. After the restart both cores stayed at 98%, against 67% before, on a machine with a load average of up to 100;
that run cannot tell the two apart. Random partners alone now cost over 48 handshakes a round, the former limit for recovery, so each run is compared with its own baseline.

**What remains.** A pause longer than the timeout, with no overload before it, still closes connections, except a phone's only direct one for one more timeout.

**Test.** `test_handshakes_end_soon_after_processor_contention`. `tests/simulation/test_slow_recovery.py` has an expected failure for pauses.

**Cost.** Under overload, and for about 30 rounds after a long one, a dead peer is detected later: by up to 16 rounds more than the
measured timeout. One stall or slow reply has that effect for a few rounds, if it exceeds a quarter of the timeout.

## Failed attempt: keeping silent connections

A connection that timed out counted as failed, but stayed open for 8 rounds, in a pool of 16, and counted again with its next message. In the test's swarm, two halves of 12 simulated peers are paused in turn for 3 rounds each, four times.
In another swarm, a phone's NAT forgets all its mappings as it saves an update. Each has three seeds.

| Version | Handshakes; 8, 2 and 8 without pauses | Rounds until that update is published |
|---|---|---|
| Present | 26, 23, 28 | 3.5, 2.0, 3.5 |
| The pool | 22, 14, 22 | 3.5, 2.0, 3.5 |
| The pool, and no dial to a peer in it | 9, 6, 7 | 11.5, 11.5, 14.0 |

Both passed 40 seeds of the fault search. The pool alone saves a quarter of the handshakes, since peers dial the silent one again before it resumes. Without those dials, a phone whose path has died stays cut off for as long as the pool waits.

No rule on messages alone has both. A paused peer and a dead path to a running one send the same: nothing. Only a new connection tells them apart, and that is the handshake, which costs about 4 ms of CPU.

A tester (a language model) checked this argument, and found a gap on direct connections: the kernel of a paused process still acknowledges data (`SIOCOUTQ` was 0 of 100 bytes, and 100 on a dead path), so keeping only those silent connections is an untried fix.
