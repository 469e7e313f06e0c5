# H481: training is slower if example counts vary from round to round (open)

**Found by.** An independent tester (a language model), on real processes. [The divisor's entry](../divisor.md#cost) has it as a cost.

**Symptom.** Ten phones ran jobs of six rounds, whose counts were log-normal with a sigma of 0.7 around each phone's mean. A round of all moved the model by 0.72 of their mean.
The release gave 1.01, but up to 1.41 from one base. With constant counts, the two gave 0.99 and 1.00.

**Cause.** A job announces each round with the count of the previous one. A round that overlaps a block counts with the lesser of the two, while the divisor has reserved the announced one.
`train_round` cannot announce its real count when it begins.

**Not tried.** That announcement would be a new member of `RoundContext`. Counting a light round with its announced weight would restore the speed, but magnify a round of few examples.

**Test.** `test_steps_whose_weights_alternate_move_the_model_by_their_mean` in `tests/protocol/test_overlapping_steps.py` is expected to fail.
