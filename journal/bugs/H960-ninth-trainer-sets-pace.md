# H960: the wait for a ninth author slowed eight fast trainers

**Found by.** An independent tester (a language model), on real processes. The fix for [P821](P821-sum-of-seven.md) caused it, and no release has it.

**Symptom.** Eight fast trainers beside one whose steps take 10 rounds made 0.40 steps a round instead of 1.

**Cause.** Every block of just 8 waited 3 rounds for any further trainer that had announced a step.

**Fix.** A block of steps waits only if the last two drafts had a ninth author without a wait. A batch of 9 also drops a late member again, unless it would then be dropped itself. The same run makes 0.97 steps a round.

**Test.** `test_a_ninth_trainer_with_long_steps_does_not_set_the_pace_of_eight` in `tests/protocol/test_subtraction.py`.

**Cost.** Beside a slower ninth trainer, each of the eight sees sums of 7 others.
