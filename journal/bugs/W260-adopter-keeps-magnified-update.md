# W260: in pairs, a heavy adopter makes a magnified update permanent

**Found by.** A language model's independent check under load.

**Symptom.** A peer of weight 100 among nine of weight 1 saved updates of 1, and another of weight 100 adopted. The converged average counted one up to 4.25 times. Release 0.3 does the same.

**Cause.** In pairs, an update is magnified until it has spread. The adopter contributes one partner's estimate, as its receipt shows, with its whole weight.

**Fix.** None was built. A receipt is final, and no peer knows the average while updates go on. A mean of several partners is bounded only once they hold the adopter's weight, which here is the whole swarm, and each costs a copy of the model.

**Test.** `test_a_heavy_adopter_does_not_make_a_magnified_update_permanent`, as an expected failure.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_heavy_adopter_does_not_make_a_magnified_update_permanent` in `tests/protocol/test_pairwise.py`.
