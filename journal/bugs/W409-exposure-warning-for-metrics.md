# W409: a job warned of exposed uploads when only a metric was

**Found by.** An independent tester (a language model), on real processes.

**Cause.** It read `exposed_uploads`, which includes metrics, and so recommended `hold` although that was set.

**Fix.** It reads `exposed_steps`.

**Test.** `test_a_job_warns_of_exposure_only_for_steps`.
