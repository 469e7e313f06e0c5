# W33: large integers differed between groups

**Found.** By a language model's independent check of the ledger.

**Symptom.** Integers near 2e9 were off by up to 468. Pairs were off too.

**Cause.** Sketches and lattice codes are float32. The tolerance of 1/32 was an RMS, so one value of a large table could also be off by more than 1/2.

**Fix.** Offers carry a float64 sketch if they cover 32-bit or 64-bit integers, and gossip sends those unrounded. The L2 norm of an integer tensor's error is limited to 1/4, down to the precision of the estimate's dtype.

**Test.** `test_large_integers_converge_to_the_rounded_mean_and_then_cost_nothing` in `tests/protocol/test_extreme_values.py`.

**Cost.** Such a tensor takes up to 8 bytes a value each way in an exchange in which it differs, and its stripe's sketch three times the bytes.
