# W1240: a merge rescales final steps, but not their receipts (open)

**Found by.** Three testers (language models), on real processes. All cases follow from the rule that concurrent branches merge to their weighted average.

| Trigger | A step's coefficient over the one in its exact, final receipt |
|---|---|
| An owner is killed before its block has spread, and returns. The block has its own step, of weight 10, and the others have since published three of weight 1. | 0.27 for the later steps, and 0.73 for the owner's |
| The same with equal weights | 0.67 and 0.33. A step that is in both branches has 1.17, since the lost block had a smaller divisor. |
| The same without a step of the owner, or without the kill | 1 |
| A partition cuts an owner off from an author before its block has spread, and both sides train | 0.5, and 2 for the step that is in both branches. Pairs and the default agree. |
| A rolling upgrade from 0.5, with five merges | 0.018 for the upgraded side's first steps |

**Cause.** A block that has not spread is a side of a partition if it has a step that nobody has published again. That is its owner's, or one whose author has stopped too. In a traced run of ten peers whose owners failed every few rounds,
both merges that changed the model were of this kind. A receipt keeps the divisor of the first block that its author has seen.

**Repeated merges multiply.** In an upgrade, the old side never gets a merge, so each newer old model is averaged with all steps of the upgraded side again. In the run above, that side's shares were 14/133, 37/102, 55/88, 120/156 and 177/182.
Their product is the measured 0.018. Its last steps kept nearly all, and its steps together 0.66 of their weight, where one merge at the end would have left 0.41 of each.

**Why it stays.** No fix was built. A sum of the branches would overshoot. A receipt could follow the merges only if a branch kept the fraction of each one, and which steps it applied to, since the author may be absent.

**Test.** `test_a_final_step_keeps_its_scale_when_an_owner_returns_with_its_own_step` in `tests/protocol/test_returning_owner.py` is expected to fail.
