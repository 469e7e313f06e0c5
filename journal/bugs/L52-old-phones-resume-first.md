# L52: one update of old weightless phones replaces a newer model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** Two phones at 1.0 resumed first and published a step. Four at 10.0 then took their model.

**Cause.** Weightless estimates are ordered by their last mix, and a provisional update renews that time.

**Fix.** Fixed in groups. Provisional updates count in a distance of their own. A provisional group copies the estimate of a returning, weightless peer that training has moved further, and adds its own updates unless they are a trainer's. That peer no longer copies the group's estimate. In pairs, each weightless peer copies such an estimate before it mixes with it, and until then does not take its distance. That also holds with a little real weight, as beside a new seed, and after a copy a peer waits 2 rounds for its report to spread. Beside such a seed, 7 of 10 simulated runs were then exact, 2 omitted the provisional change of 0.2, and one ended at 9.5 for 10.2, for a cause that is not traced.

**Test.** `test_weightless_phones_continue_from_the_model_with_more_training`. `test_weightless_phones_in_pairs_continue_from_the_model_with_more_training`, whose case with a new seed is expected to fail.

**Cost.** A defaulted field in each distance report. A trainer's provisional steps leave the estimate when a longer training replaces it.

**A second copy.** A coordinator that had copied the more trained estimate copied the old one back from a former member, whose last report
was from before its provisional updates. A peer with provisional mass now copies from no weightless peer with less training.
`test_the_training_of_a_copied_estimate_cancels_no_later_provisional_step` showed it.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_resumed_phones_in_pairs_continue_from_the_model_with_more_training` in `tests/protocol/test_newest_estimate.py`.
