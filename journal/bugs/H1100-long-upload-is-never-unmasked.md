# H1100: a batch with an upload of over 30 rounds could not be unmasked

**Found by.** A developer (a language model), by reading the code for [H1000](H1000-loan-has-no-deadline.md).

**Symptom.** In the simulator, with that limit lowered to 2 rounds, a step or an update on a slow link was not published in 120 rounds.

**Cause.** A member forgot its upload and its masks 30 rounds after the request. The aggregator asks the last member for its own mask only once the slowest upload has arrived, and was then refused in every attempt.

**Fix.** A member keeps the plan of its masks until its next upload. The 30 rounds for which it keeps the values start when its upload has been delivered.

**Test.** `test_an_upload_that_outlasts_the_retention_of_the_others_is_unmasked` in `tests/protocol/test_straggler_costs.py`.

**What remains.** If such a sum wraps, a fast member that is no lender has dropped the values for its refinement, and the batch is repeated.
