# H1242: an owner in a crash loop stopped its stripe (fixed)

**Found by.** Two testers (language models), on real processes. The first saw single stripes lag for over 12 rounds while peers lost power every few rounds. Release 0.5 has it too.

**Symptom.** One of five peers ran for 0.1 to 0.3 rounds at a time, and was down for 0.2 to 1. If it owned the stripe, no update or step of the other four was published during the 30 rounds of that loop. Otherwise each made about one a round.

**Cause.** Each run heard its last run's heartbeat from a neighbor, resumed the role, and renewed the heartbeat. So no failover began. The run then ended before a collection did, and before the 2 rounds after which an owner may pass the role on.

**Fix.** Such a run sends no heartbeat if a reachable neighbor has run for 12 rounds, and transfers the account to it at once (`engine/ownership.py`). If it dies first, the heartbeat expires.
In six reruns, each of the others made 28 to 30 updates, and the longest wait was 3.1 to 4.1 rounds, against 34 to 36.

**Cost.** A restarted owner passes the role on about 2 rounds earlier than before.

**Limit.** A run still resumes the role if no neighbor that has reported by then qualifies, as in a swarm's first 12 rounds, or if all are relayed.

**Test.** `test_the_others_keep_averaging_while_the_owner_is_in_a_crash_loop` in `tests/protocol/test_liveness.py`.
