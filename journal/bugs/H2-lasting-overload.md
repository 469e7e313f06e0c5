# H2: overload outlasts its cause (open)

**Found by.** An earlier check by a language model.

**Symptom.** 96 peers that fit two cores stay overloaded for over 30 rounds after CPU contention or a mass restart has ended.

**Cause.** Timeouts cause regrouping and TLS handshakes, whose CPU time causes more timeouts.

**Fix.** Not attempted.

**Test.** `tests/simulation/test_slow_recovery.py`, expected to fail. The simulator charges no CPU time, so it shows only the
first half of the loop: 12 peers that stall in turn made 28 handshakes in 12 rounds.

**Cost.** None.
