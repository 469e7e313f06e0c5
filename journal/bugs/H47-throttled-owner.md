# H47: a throttled owner keeps its stripe (open)

**Found by.** A language model's independent load test.

**Symptom.** With rounds of 1 s and an owner that ran for 0.05 s of every 1.75 s, each `wait_for_estimate` of a healthy
member took 7 rounds. Syncs of 1 s had a similar effect.

**Cause.** By reading: a peer judges only its own slowness, from its round intervals and uploads. Nobody measures an owner
that answers just within each timeout.

**Fix.** Not attempted.

**Test.** `tests/protocol/test_throttled_owner.py`, expected to fail.

**Cost.** None.
