# H962: a late member held all trainers that could not lend their steps

**Found by.** A tester (a language model), on real processes. The fix for [P711](P711-dropped-step-is-exposed.md) caused it, and no release has it.

**Symptom.** Ten fast trainers and one on a link of 30 kbit/s saved steps of 60,000 values, and the owner was killed after their uploads. The fast ones then waited for over 40 rounds, instead of 6 to 8 before that fix.

**Cause.** A batch that has ended for a late member is repeated as a loan. But a step that was uploaded for another owner cannot be lent, and an owner has only one loan at a time.
The fast steps then joined the slow batch without a loan, so their trainers waited for the whole slow upload.

**Fix.** Without a loan, the fast steps are collected by themselves, and the late one waits for the next lenders like any slow step. The same case took 8 rounds.

**Test.** `test_trainers_that_cannot_lend_after_a_failover_do_not_wait_for_a_late_step` in `tests/protocol/test_straggler_costs.py`.

**Cost.** If nobody trains again, that late step lacks a batch. It is then exposed in a small swarm (P1), and waits in a large one ([H544](H544-dropped-last-steps.md)).
