# L143: in pairs, steps count in part while only some of the absent weight is back

**Found by.** A language model's independent check of the trainers, on separate processes. It also occurs at c4a58ef.

**Symptom.** Phones suspended to two seeds, which were killed. The phones resumed and trained. One seed returned, they trained 10 along
another direction, and then the other seed returned. That direction ended between 3 and 9.9 for good, and below 10 with the seeds' rebases disabled too.

**Cause.** Not traced. The check suspected that provisional weight absorbs a part of each step, which `release_mass` then cancels as concurrent training.
In the simulator, 10 ends at 7.5 with or without the seeds' rebases, and the steps' receipts also sum to 7.5.
That points to the steps' scale, so the larger losses on processes may have a second cause.

**Fix.** Open. None was attempted.

**Test.** `test_steps_count_in_full_while_the_seeds_return`, expected to fail if one seed returns before the steps. It passes if both do.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See `test_steps_count_in_full_while_the_seeds_return`
in `tests/training/test_seed_outages.py`.
