# L305: a lower weight limit leaves an uploaded step in only some stripes

**Found by.** A language model, while it fixed [L304](L304-lower-limit-drops-allowed-steps.md).

**Symptom.** A trainer stops between the blocks of two stripes, and is renewed with a `max_weight` below that step's weight. The other stripes drop the step.

**Cause.** A block cannot be taken back, and every aggregator must refuse that weight from the new certificate. So the step can be neither in no stripe, nor unchanged in all.

**Fix.** Stripes may have different divisors, so the step only has to count in each, as a review by a language model pointed out. The other stripes halve its weight and its mass until the limit allows it.
Its delta, base and age stay. A step without an upload is still dropped.

**Rejected.** Scaling each upload would leave the saved step as it is, but the remainder of a sparse block and the other steps of that upload would each need the factor too.

**Cost.** It is the one case in which a saved step's weight changes. Its receipt's `is_scale_exact` is false, since an upload from before the renewal may still count. One more kind of record.

**Test.** `test_an_uploaded_step_above_a_lower_weight_limit_is_in_every_stripe` in `tests/protocol/test_step_log.py`.
