# W420: compressed blocks had a bias, and a tiny compressed step became noise

**Found by.** Independent testers (language models), on real processes.

**Symptom.** When 30 trainers repeated one step, the errors of their blocks were correlated: a bias of 2.6% of the step, which grew with the block count. A step with values near 1e-25 had an error of 55 times its norm.

**Cause.** The owner rounded a block to the nearest multiple of a quarter of its RMS, after a rotation that never changes, so similar sums got the same error. Offers give a step's RMS in one byte, which ends at 2^-64, so the grid of a smaller step was far too coarse.

**Fix.** The block is rounded stochastically, as uploads and values already were. A step with a compressible matrix whose RMS is below 2^-60, but not 0, is sent uncompressed, like one above 2^60.

**Test.** `test_the_errors_of_equal_compressed_blocks_are_uncorrelated` and `test_the_relative_error_of_a_step_does_not_depend_on_its_scale`, in `tests/engine/test_step_rounding.py`.

**Cost.** Stochastic rounding has twice the variance: a block's own error rises from 7% to 10% of its RMS, or from 14% to 20% on the coarse grid. A tiny step makes its round uncompressed.
