# N1: a disk loss left dense noise for good

**Found.** By a language model's independent check under load.

**Symptom.** After 90% of the weight was uninstalled, values that no update had touched were off by 11% of the model's RMS.

**Cause.** Each disk held a dense coarse remainder of its published updates. The estimate's error was the negated sum of those remainders.

**Fix.** Everything is rounded finely; see [W1](W1-wait-omits-light-update.md), which has the cost.

**Test.** `test_lost_disks_take_no_part_of_published_updates_and_leave_no_noise` in `tests/protocol/test_rounding.py`.
