# W49: a resumed `run` reported a false violation

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A run with a partition failed its `expect_convergence` after an interruption.

**Cause.** The partition was not restored, and the downtime counted as scenario time, so the check ran as the peers
restarted.

**Fix.** The partition is restored before the restarts. On one machine the clock continues from the last record, which
also keeps the remaining load. The next `expect_convergence` comes at least `convergence_rounds` after the restarts.

**Test.** `tests/testing/test_resumed_runs.py`.

**Cost.** A resumed run takes longer.
