# W61: training a convex loss diverged

**Found.** By a language model's independent check of the clients.

**Symptom.** With the defaults, the error of 8 trainers grew from 0.31 to 150 in 45 rounds.

**Cause.** A trainer started from an estimate that lacked rounded-off or deferred mass, and trained that part again. Both then arrived, and the next step grew with them.

**Fix.** Everything is rounded finely; see [W1](W1-wait-omits-light-update.md), which has the cost.

**Test.** `test_steps_that_each_reach_the_optimum_converge` in `tests/protocol/test_rounding.py`.
