# W32: a large update and its negation left an error

**Found.** By a language model's independent check of the ledger.

**Symptom.** Every estimate stayed 4e-2 from the target.

**Cause.** Installing a publish of an unrounded tensor leaves its float32 rounding error pending. A member uploaded such mass only if its grid had become too coarse, and these tensors have no grid.

**Fix.** The member also remembers the tolerance at each install, and uploads its remainder once that has shrunk 3.5 times.

**Test.** `test_a_large_update_and_its_negation_leave_no_error` in `tests/protocol/test_extreme_values.py`.
