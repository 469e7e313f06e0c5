# W110: with SAM, other peers' progress was submitted again

**Found by.** A language model's independent check of the clients. It came from the fix for W20.

**Symptom.** With a learning rate of 0, another peer's update counted 1.5 times.

**Cause.** Copies of the weights moved in the next step's hook. By then SAM had refreshed its copy and perturbed the weights.

**Fix.** A copy moves together with a load or a replacement, and only if its digest has not changed since that began. The hook
only follows an unreported reversal of a replacement, and resets the copies of a checkpoint.

**Test.** `tests/training/test_weight_copies.py`.

**Cost.** Three digests of each copy for each load, and a search of the heap for each write before the first `step()`. Optimizers
without copies no longer cost a copy of the weights.
