# W112: the first load of clipped training was dropped

**Found by.** A language model's independent check of the clients. It came from the fix for W18.

**Symptom.** A loop trained with an optimizer, loaded the clipped weights, and called `step()` and `synchronize()`. Its first update was unclipped.

**Cause.** Any optimizer step made the first load a replacement, also one that came before the load.

**Fix.** Only a step after the load does.

**Test.** `test_a_first_load_of_clipped_training_is_submitted`.

**Cost.** None. With `steps_per_update=1`, the first update is still unclipped, and the second has the difference.
