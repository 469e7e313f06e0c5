# L152: a dormant peer's `suspend` dropped its metrics

**Found by.** A language model's independent check of the clients.

**Symptom.** A phone evaluated after its budget was spent, and suspended. No window had its 100 examples.

**Cause.** A peer without a neighbor counted as offline, and dialed nobody. Its open window was still the one in which it had become dormant.

**Fix.** `suspend` dials if a dormant peer has recorded values, which count in the current window. It joins no group for that. `close` sends nothing from a
dormant peer, and neither does a peer whose reserve is spent, since that would exceed the budget.

**Test.** `test_a_dormant_peer_hands_over_the_values_that_it_has_recorded_since`.

**Cost.** Such a `suspend` sends handshakes from the reserve. It took up to 0.5 s in 60 simulated runs, and waits up to 2 s if offline.

**Later.** An independent check found that the values were still lost in `leave`, and after a reopening while dormant. Neither was traced.
It also found that the dial made an offline `suspend(timeout_s=1)` time out. Under 4 s, the peer now drops the values instead.

**Later fix.** With [metrics in batches](../metrics-in-batches.md), every stop takes one path, and a peer that wakes opens the present window.
The test now covers `suspend`, `leave` and resuming, each also after a reopening.
