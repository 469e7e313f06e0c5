# W90: training on both sides of a partition overshoots

**Found by.** A language model, in the control run for W80. Release 0.3 has it too.

**Symptom.** Four of six peers stop with their weight and restart behind a partition. Both sides train to 10. The healed swarm stays at 13.2 to 14.9.

**Cause.** Until a group notices that members are gone, its steps are scaled and published for their weight too. Those members'
part waits in shares. They never see it, and train the same distance again. After the heal both count, as their receipts require.
On processes, the excess was 4.6 to 6.0 if the others were killed just before the first steps, and 0 if they closed or the steps came later.

**Fix.** None exists within the promises. The test's healed estimate, 14.2179, is the average of the steps' receipts to 14 digits, which Convergence
requires. No receipt could be smaller: a step just after a cut looks like one without it, and later ones must move their side by their mean.
The excess is at most the steps of the 2 or 3 rounds before the timeout, and further training removes it.

*Rejected.* Cancelling a late share against the receiver's own progress. If both sides' steps are independent, their sum is right,
and the peers see the same updates in both cases. That would erase saved steps.

**Test.** An expected failure in `tests/training/test_rebase.py`.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_training_to_one_optimum_on_both_sides_does_not_overshoot` in `tests/training/test_partitions.py`.
