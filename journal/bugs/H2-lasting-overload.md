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

**What remains.** A pause longer than the timeout, with no overload before it, still closes connections. Keeping them open as suspects was
not built, since messages would then arrive from a peer that counts as failed.

**Test.** `test_handshakes_end_soon_after_processor_contention`. `tests/simulation/test_slow_recovery.py` has an expected failure for pauses.

**Cost.** Under overload, and for about 30 rounds after a long one, a dead peer is detected later: by up to 16 rounds more than the
measured timeout. One stall or slow reply has that effect for a few rounds, if it exceeds a quarter of the timeout.
