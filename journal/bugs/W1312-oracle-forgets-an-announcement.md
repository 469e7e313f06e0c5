# W1312: the step oracle forgets an announcement whose step was not written (open)

**Found by.** The fault search, with seed 50004226. The run on 32ea0058 diverges before the trigger, and passes.

**Symptom.** `step weight: step block 15 of stripe 1 has host3/disk3 step16 with a weight of 0.267269, expected 0.413914 to 0.413914`.

**Cause.** The check is wrong, not the peer. The peer announces the weight 0.267, and its disk is full when it saves that step, so it stops without a receipt. After its restart the announcement still holds,
and the next step, submitted with 0.414, gets the announced weight. `step weight` permits that, but `record_saved_step` had removed the announcement before the write failed.

**Not fixed.** The oracle should keep the announcement until the step is on the disk.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
