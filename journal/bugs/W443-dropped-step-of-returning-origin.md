# W443: a step had the exact scale 0, and counted once its origin returned

**Found by** the simulator's step oracle, in 1 of about 700 seeds, with two uninstalled owners and a newcomer.

**Cause.** A peer uploaded a first step, and missed its block. It then met a branch of another origin, dropped the step, and took that for certain. The block returned, and its origin won because it was older.

**Fix.** A dropped step that has been uploaded has `is_scale_exact` false, whatever the reason for the drop. The author cannot know whether a block has it.
The convergence check now accepts, and counts, a step that counts with an inexact scale of 0.

**Test.** `test_an_uploaded_step_that_is_dropped_for_its_origin_has_no_exact_scale` in `tests/protocol/test_first_step_origins.py`.
