# L305: a lower weight limit leaves an uploaded step in only some stripes (open)

**Found by.** A language model, while it fixed [L304](L304-lower-limit-drops-allowed-steps.md).

**Symptom.** A trainer stops between the blocks of two stripes, and is renewed with a `max_weight` below that step's weight. The other stripes drop the step.

**Why the step cannot be whole.** A block cannot be taken back, and every aggregator must refuse that weight from the new certificate. So the step can be neither in no stripe, nor whole in all.
Sending the rest with a reduced weight would leave the same imbalance, only smaller, and would change a saved step. It was not tried.
A review by a language model found that this does not rule out a fix: stripes may have different divisors, so the promise and the test only need the step to count in each.
The wait raises `StaleUpdateError`, and the receipt's `is_scale_exact` is false.

**Test.** `test_an_uploaded_step_above_a_lower_weight_limit_is_in_every_stripe` in `tests/protocol/test_step_log.py` is expected to fail.
