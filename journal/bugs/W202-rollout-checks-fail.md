# W202: two simulated rollouts fail their checks (open)

**Found by.** CI.

**Symptom.** Seeds 0 and 1 of the rollout test fail.

**Cause.** Not traced.

**Fix.** Not attempted.

**Test.** `test_every_update_of_a_rollout_reaches_the_average_and_the_split_ends`, expected to fail for those seeds.
