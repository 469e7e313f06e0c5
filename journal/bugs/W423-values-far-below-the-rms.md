# W423: values far below their tensor's RMS are not kept (open)

**Found by.** These were documented limits, which a language model listed among the known bugs.

**Cause.** A masked sum adds integers on one grid for each tensor, which follows the tensor's RMS. Each form below is within the rounding error of its tensor, but not of the value itself.

| Form | Why it is open | Expected failure |
|---|---|---|
| A value under about 1e-11 of the RMS is lost, also in a small tensor. | Members must share each value's grid before they mask it. A grid for each value would show the aggregator the magnitude of every member's values. One grid for all of float64 takes about 2,100 bits a value. That is affordable only for tensors of a few values, and was not tried. | `test_small_tensor_stays_exact` |
| A compressed step adds noise to pruned weights. | The rotation spreads the error over all values, and masks hide which ones every member has left alone. A value of 0 does not show it either, since a new layer starts at 0. A masked count for each value would take 4 bits beside the upload's 5 or 6. Not tried. `compress_steps=False` keeps them. | `test_a_compressed_step_leaves_pruned_weights_unchanged` |
| A step makes a tiny variance negative, in a matrix or a long vector whose name does not mark it. | The core guesses a tensor's role. Taking every positive matrix for a variance would cost it 24 more bits a value. The fix is a role in the schema, which changes signed documents. Not tried. | `test_steps_keep_the_tiny_values_of_a_positive_matrix_positive` |
