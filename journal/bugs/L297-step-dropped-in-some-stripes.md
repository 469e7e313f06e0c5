# L297: a step was in only some stripes after its disk was copied (open)

**Found by.** A language model's independent check on real processes.

**Symptom.** A directory with 4 pending steps was copied, and the original saved another. `wait_for_estimate(mixed_after=receipt)` returned with that step in two of three stripes.

**Cause.** The original adds the step to its last entry, and since [W296](W296-copied-step-counts-twice.md) drops that sum where the copy has published its first part.
Each stripe has its own log, and either disk can reach its owner first. A wait ends once the step has left every log, whether it was published or dropped.

**Why it is open.** The sum cannot be separated. Keeping the steps apart would remove the bound on the log, and a drop in all stripes would need agreement among their owners.
The receipt has a smaller scale, and a `Trainer` never fills the log.

**Test.** `test_a_published_step_is_in_every_stripe_after_a_copy_has_sent_earlier_steps_to_one` is expected to fail with 4 pending steps, where the factors are 0 and 1. It passes with 3.
