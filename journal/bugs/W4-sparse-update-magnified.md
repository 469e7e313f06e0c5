# W4: a heavy peer's sparse update counted above its size

**Found.** By a language model's independent check of an earlier release.

**Symptom.** With no fault, it counted 1.11 to 1.24 times.

**Cause.** After the rotation, all values of a sparse vector have about one magnitude. Coarse rounding had no dither, so all rounded the same way.

**Fix.** Everything is rounded finely; see [W1](W1-wait-omits-light-update.md), which has the cost.

**Test.** `test_a_sparse_update_of_a_heavy_peer_is_not_magnified` in `tests/protocol/test_rounding.py`.
