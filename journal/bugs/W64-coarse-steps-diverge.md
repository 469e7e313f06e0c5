# W64: training diverged with `coarse_step_ratio=2.4`

**Found by.** A language model's independent check of the clients.

**Symptom.** With plain uploads, the relative error of 3 trainers on a quadratic loss grew from 1 to over 200.

**Cause.** Trainers corrected a rounding error whose remainder also arrived later.

**Fix.** That of [W61](W61-training-diverges.md).

**Test.** The case with that ratio in `tests/protocol/test_rounding.py`.
