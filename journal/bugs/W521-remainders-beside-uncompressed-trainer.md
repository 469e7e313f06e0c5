# W521: one trainer with `compress_steps=False` kept all others from sending their unsent rows

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** With `step_rows=sparse`, three trainers each had a final step of which 11% counted. One then stopped compressing. After 100 further rounds, the other two steps still counted 11%.

**Cause.** That trainer makes every block uncompressed, and only sparse uploads have the remainder. The others' steps could have been sparse, so none took it along. It did not become stale either, since they went on training.

**Fix.** After 8 steps without a sparse block, the next step takes the remainder along. The count affects only the delay.
Doing so after one such block would make each leaver's round cause a second one of all rows.

**Test.** `test_the_remainder_is_published_although_another_trainer_keeps_all_blocks_uncompressed`.

**Cost.** The block of that step has all rows.
