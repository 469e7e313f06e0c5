# H307: under `hold`, a few held updates blocked a full batch of others

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Four authors had also changed a tensor that too few others changed. The updates of nine others then took 66 and over 70 rounds.

**Cause.** The aggregator kept such members in its ring. Each refused to send its mass, one refusal ended an attempt, and a batch has two attempts.

**Fix.** The aggregator leaves them out of the ring, and repeats that until all remaining members hide each other. Each member still checks its own count.

**Test.** `test_members_that_must_hold_their_updates_cost_the_others_no_attempt` in `tests/protocol/test_exposure.py`.
