# L305: a lower weight limit leaves an uploaded step in only some stripes

**Found by.** A language model, while it fixed [L304](L304-lower-limit-drops-allowed-steps.md).

**Symptom.** A trainer stops between the blocks of two stripes, and is renewed with a `max_weight` below that step's weight. The other stripes drop the step.

**Cause.** A block cannot be taken back, and every aggregator must refuse that weight from the new certificate. So the step can be neither in no stripe, nor unchanged in all.

**Fix.** Stripes may have different divisors, so the step only has to count in each, as a review by a language model pointed out. The saved step stays as it is.
Each further upload halves its weight and its mass until the limit allows it. A step without an upload is still dropped.

**Replaced.** The first fix rewrote the saved weight and mass, which broke the invariant that a saved step never changes.

**Cost.** The receipt's `is_scale_exact` is false, since an upload from before the renewal may still count. A scaled upload is not compressed, and so neither is its block:
the unsent rows of a sparse block are taken from the saved mass, and would lack the factor.

**Test.** `test_an_uploaded_step_above_a_lower_weight_limit_is_in_every_stripe` and `test_a_lower_weight_limit_changes_no_saved_step` in `tests/protocol/test_step_log.py`.
`test_an_upload_that_a_lower_weight_limit_scales_down_has_all_rows` in `tests/engine/test_step_remainder.py`.
