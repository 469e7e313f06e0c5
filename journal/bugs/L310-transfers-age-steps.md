# L310: a step was dropped as stale although nobody had trained

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A trainer stopped with a saved step. Other peers then only opened and suspended, and the step was dropped.

**Cause.** Its age in blocks was the growth of all chain heights. Each transfer of a chain and each merge is a block, and the height of a model from 0.4 is a rank of 61 bits.

**Fix.** Each chain counts its blocks with steps, and only those age a step or a remainder. A directory of format 3 estimates the count as the lesser of the chain's height and its number of steps.

**Test.** `test_changes_of_owner_do_not_age_a_step` in `tests/protocol/test_step_log.py`.
