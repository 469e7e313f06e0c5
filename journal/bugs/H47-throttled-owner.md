# H47: a throttled owner kept its stripe

**Found by.** A language model's independent load test.

**Symptom.** With rounds of 1 s and an owner that ran for 0.05 s of every 1.75 s, each `wait_for_estimate` of a healthy
member took 7 rounds. Syncs of 1 s had a similar effect.

**Cause.** A peer judged its slowness only from its round intervals and uploads. An owner that answered just within each timeout passed both.

**Fix.** An owner adds up how late its timers are. If that exceeds two thirds of eight timeouts, it counts as slow for 64 rounds, and for
twice as long each time that it recurs. One pause counts for at most one timeout. An owner that stalls less keeps its stripes.

**Test.** `tests/protocol/test_throttled_owner.py`. The case of slow syncs was not rerun.

**Cost.** An owner on an overloaded machine can hand its stripes to a peer that is no faster.

On labelled shares, the rule is [six late rounds in a row](../failover-time.md) (`test_a_throttled_owner_loses_its_stripe_to_a_fast_peer`).
