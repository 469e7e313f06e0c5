# H406: a phone without examples raised an error

**Found by.** An independent tester (a language model), on real processes.

**Cause.** The join refused `weight=0`, and `evaluate` ran on no data before `train_round` could return its count of 0.

**Fix.** With `weight=0` the job announces no weight, publishes what is pending, and ends with `no_examples`. A NaN or an error of the first `evaluate` is raised only if the count is not 0.

**Test.** `test_a_phone_without_examples_ends_cleanly`.

**Cost.** A faulty `evaluate` is reported one `train_round` later.
