# W423: values far below their tensor's RMS are not kept (narrowed)

**Found by.** These were documented limits, which a language model listed among the known bugs.

**Cause.** A masked sum adds integers on one grid for each tensor, which follows the tensor's RMS. Each form below is within the rounding error of its tensor, but not of the value itself.

| Form | State |
|---|---|
| A step makes a tiny variance negative, in a matrix or a long vector whose name does not mark it. | Fixed for a tensor whose values are all positive, in the branch's origin too, and some under a quarter of their RMS. Its steps get the fine grid, are rounded up, and are not compressed. |
| A compressed step adds noise to pruned weights. | Fixed if the step keeps zeros in a sixteenth of a matrix, in runs of 64 values that also have a weight and a change. That step is not compressed. |
| A value under about 1e-11 of the RMS is lost, also in a small tensor. | Open. |

The fixes are in `progress/small_values.py`. They read the model, so they need no role in the schema.

**Wrong guess: the present values suffice.** A load that adds 1 to a Gaussian matrix in each step makes it positive, and its next four steps took five times the bytes. The origin now records which segments were positive. A branch from an earlier release has none.

**Cost.** Such a model's steps take the bytes of uncompressed ones, and a variance 24 more bits a value. All 80 steps of 10 rounds of the Gemline example stayed compressed. Other models pay for a sample of 256 to 512 runs in each segment.

**Why the rest stays.**

- A padding row, whole pruned rows, and a variance that still has zeros hold the same values and steps as a table that starts at 0 and whose rare rows have not trained yet. Only the application knows the difference.
  Keeping all of those exact would leave every such table uncompressed. `compress_steps=False`, or the tensor's name, tells them apart.
- Members must share each value's grid before they mask it. A grid for each value would show the aggregator the magnitude of every member's values, which the masks promise to hide.
  One grid for all of float64 takes about 2,100 bits a value, and was not tried. The promised tolerance is relative to the tensor, and holds.

**Rejected.** A block could keep the zeros that no member has changed, with one bit in each offer. But the grid of a large model's values makes zeros by chance, which every step changes.

**Test.** `tests/engine/test_step_rounding.py`. A padding row's case there, and `test_small_tensor_stays_exact`, are expected to fail.

**Check.** A tester (a language model) found by reasoning that the argument holds for values under 1e-11 of the RMS, but not for whole rows: they need not be told from rare ones, since a masked count of the steps that changed each row, as with `step_rows=sparse`, would let a compressed block keep every row with the count 0 (untried).
It was left out as too large a change: every upload would get a segment of counts, and every replica would have to restore those rows after the inverse rotation. It would also show the owner which rows a batch has changed, which is one of the reasons why `sparse` is off by default.
