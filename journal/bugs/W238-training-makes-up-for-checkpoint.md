# W238: training from a restored checkpoint repeated the swarm's (partly fixed)

**Found by.** A language model's independent check of the clients.

**Symptom.** A phone loaded its old checkpoint after the join and trained. The estimate went to 0.19, for an optimum of 0.1.

**Cause.** The replaced weights stayed until the estimate changed, and the steps that made up for them were submitted.

**Fix.** The next `step()` reloads the estimate under the progress, unless the previous step followed a replacement too.

**Test.** `test_steps_do_not_make_up_for_a_restored_checkpoint`.

**Cost.** One write of the model for each replacement.

**What remains.** The training before that `step()` starts from the old weights, which matters if the loop rarely calls it. Dropping it would
lose honest training after every harmless replacement. `test_the_first_step_does_not_make_up_for_a_restored_checkpoint` is an expected failure.

**The correct loop.** A loop that takes its gradient at perturbed weights, as sharpness-aware minimization does, makes the same calls with the same values, and its step must count. `tests/training/test_ambiguous_loops.py` has it, and passes.

A tester (a language model) checked that both loops have the same calls and values, and found no gap.
