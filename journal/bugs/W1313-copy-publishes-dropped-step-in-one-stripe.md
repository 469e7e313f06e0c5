# W1313: a copy publishes a dropped step in one stripe, while its original has the exact scale 0 (open)

**Found by.** The fault search, with seed 50005633. It fails at the same instant on 32ea0058. It was not run on real processes.

**Symptom.** `step stripes: host1/disk7 step1 counts only in the stripes [1]`.

**Trace.** A directory with a pending step is copied. The original drops that step in all three stripes, with the exact scale 0. Later the copy uploads it to all three, while the original uploads a newer step.
Stripe 1 publishes the copy's step first, and the others never have it. The copy's receipt has the scale 1, which is not exact.

**Probable cause,** not confirmed. The original's upload covers the label of its dropped step, so the copy takes that step for published wherever the newer one came first.

**Not fixed.** No attempt was made.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
