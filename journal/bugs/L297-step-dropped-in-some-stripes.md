# L297: a step was in only some stripes after its disk was copied

**Found by.** A language model's independent check on real processes.

**Symptom.** A directory with 4 pending steps was copied, and the original saved another. `wait_for_estimate(mixed_after=receipt)` returned with that step in two of three stripes.

**Cause.** The original adds the step to its last entry, and since [W296](W296-copied-step-counts-twice.md) drops that sum where the copy has published its first part.
Each stripe has its own log, and either disk can reach its owner first. A wait ends once the step has left every log, whether it was published or dropped.

**Fix.** Saved steps are [no longer added up](W300-merged-steps.md), so the original sends just those that the copy has not. At first this stayed open, because the log seemed to need the sum for its bound.

**Test.** `test_a_published_step_is_in_every_stripe_after_a_copy_has_sent_earlier_steps_to_one`, where the factors were 0 and 1 with 4 pending steps.
