# H8: shares for uninstalled peers kept an idle swarm dialing (partly open)

**Found by.** An earlier check by a language model.

**Symptom.** After 10 of 40 peers were destroyed, the others made 610 handshakes in 40 idle rounds.

**Cause.** Each outbox searched for its receiver for good, and dialed a former partner too. Each restart reset its backoff.

**Fix.** After the departure timeout, an outbox gets two more searches in each run. It then waits for its receiver to
connect, for a neighbor to report it, or for the peer's hourly probe.

Two other parts were not attempted. Join records grow without bound, since the audit needs each of them. Public peers
send many times the median, since peers behind NAT can reach only them.

**The joins cannot be bounded.** A peer that has been silent, or the backup of one that has left, may return after any time with its join, and its weight must then count exactly once.
Let `n` phones each send their join and vanish before any answer, so that the swarm has an arbitrary subset of those joins. Each of them must get another answer depending on whether it is in that subset, so the swarm's state has at least one bit for each,
and more for random ids. An uninstalled phone looks the same as such a sleeper. An audit also needs the weight of each, to move it from departed to live on a return.
Only the constant could shrink. [Growth](../growth.md) has the size after a year.

**Check.** A tester (a language model) found that the bound holds, also for phones that got an answer, since a backup from before that answer can return.

**Test.** The outboxes and their test are gone. `test_join_records_do_not_grow_with_the_number_of_peers_that_have_left` in `tests/protocol/test_stopped_owner.py` is expected to fail.

**Cost.** A receiver that returns after the departure timeout, and shares no neighbor with the sender, is found later.
