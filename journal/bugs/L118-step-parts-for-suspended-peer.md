# L118: a suspend stranded its part of the step of a trainer that was cut off

**Found by.** A language model's independent check of the fix for L11.

**Symptom.** A lone trainer was cut off as it saved a step, and two other members suspended. After the heal, the running peers were current with 2/3 of that step.

**Cause.** A trainer commits parts of a pending step to the members that it has lost, but a member expected shares only from its owners, its coordinator and its partners.

**Fix.** A peer also expects shares from each member with steps that its group has lost.

**Not covered.** A suspend that withdraws before its own group has dropped that trainer still keeps its inbox. One simulated run of that case lost nothing.

**Test.** `test_a_suspend_expects_shares_from_a_trainer_that_is_cut_off`. The reproduction on real processes passes.

**Cost.** After a trainer has failed, or a split has moved it, the next suspend of each other member passes its inbox on.
