# L141: new seeds replaced the model of a once-restored or upgraded phone

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** After the seeds' disks were lost, suspended phones resumed, and their model went from 9.9 to the new seeds' 1.0.

**Cause.** Light seeds copied no estimate from a rolled-back disk. And they compared only counted training, which is zero for all training by 0.3.

**Fix.** Only a rolled-back disk with a debt is excluded. Of two estimates with the same counted training, that which a 0.3 peer has mixed later is newer, in groups and in pairs.

**Test.** `test_new_light_seeds_take_the_model_of_a_phone_with_a_restored_or_upgraded_disk`, `tests/protocol/test_uncounted_training.py`.

**Cost.** None.
