# W52: running statistics oscillated without decay

**Found by.** A language model's independent check of the clients.

**Symptom.** With steps that overlap with mixing, the swarm's `running_mean` went 0, 5, 10, 10, 5, 0 for data with a
mean of 5.

**Cause.** A statistic reaches the local value m in each interval. It was loaded without the peer's unpublished update,
so that update was repeated: x[t+1] = x[t] + m - x[t-1].

**Fix.** Statistics are loaded with all of the unpublished updates. Half of them, as for parameters, would still
overshoot by 50%.

**Test.** `tests/training/test_statistics.py`.
