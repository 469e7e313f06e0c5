# W1310: an exact scale is wrong if a copy of the directory has published the step (open)

**Found by.** The fault search, with seed 50003330. It fails at the same instant on 32ea0058. It was not run on real processes.

**Symptom.** `step receipt: host2/disk2 step1 has the exact scale 1, expected 1.3332 to 1.33347`. No check of an estimate had failed by then.

**Cause.** A directory with seven pending steps is copied, and its original stops. The copy publishes them in four blocks, two with the divisor 3 and two with 4. The original returns and downloads the whole branch,
which has only the divisor of each author's last block. `StepLog` applies that to all seven, since the uploads of one disk overlap and only one of them can count ([W309](W309-receipt-keeps-expected-scale.md)). That does not hold for the uploads of a copy.
In seed 50006257, which also fails on 32ea0058, the original had uploaded the first of two steps and the copy the second. The first gets the scale 1.12 instead of 1.

**Not fixed.** No attempt was made. The scale could be inexact for each step that this disk has not uploaded itself.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
