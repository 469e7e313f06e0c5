# W53: joining erased negative entries of a mean

**Found by.** A language model's independent check of the clients.

**Symptom.** A new module joined and left, and the swarm's `running_mean` of -5 became -0.05.

**Cause.** A statistic counted as non-negative if its local values were, as the initial zeros are. The repair was
submitted.

**Fix.** Zeros are no evidence, and a mean is never taken to be non-negative.

**Test.** `tests/training/test_statistics.py`.
