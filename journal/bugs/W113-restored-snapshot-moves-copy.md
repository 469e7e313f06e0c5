# W113: restoring a snapshot moves an idle optimizer's copy of the weights

**Found by.** A language model's independent check of the fix for W20. Release 0.3 does not have it.

**Symptom.** A loop took a snapshot, fine-tuned with a temporary optimizer, and loaded the snapshot. The inverse of the fine-tuning was submitted: a loss of 1.66, against 0.028.

**Cause.** A load moves the main optimizer's copy by its change, although that copy had not followed the fine-tuning.

**Fix.** At each `state_dict` call, and when another optimizer begins to step, the trainer records digests of each copy and of its parameter. A load that returns to such a pair leaves the copy alone.

**Test.** `test_a_restored_snapshot_leaves_the_copy_of_an_idle_optimizer_alone`.

**Cost.** One hash of the weights and their copies at those times, only if an optimizer has copies.

An independent check found that MADGRAD's origin moved if the optimizer was restored before the model. It now stays.

**Across an update.** The digests ended with each load of an estimate. A later restore of the model alone kept the copy's offset, which
had the undone steps: Lookahead reversed a spike, and a schedule-free optimizer or MADGRAD repeated it. The last 64 pairs now stay.
If a replacement takes back steps, or restores a snapshot whose copy differed, the copy restarts from the weights at the next step.
That costs its lead, like a reset of momentum. `tests/training/test_optimizer_restores.py` shows it.
