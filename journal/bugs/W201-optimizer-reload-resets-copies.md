# reloading an optimizer's current state reset its copies of the weights

**Found by.** A language model's independent check of the fix for W20.

**Symptom.** After `optimizer.load_state_dict(optimizer.state_dict())`, a schedule-free iterate lost its offset from the weights.

**Cause.** Any load of optimizer state was taken for a checkpoint from other weights.

**Fix.** A load whose copies equal those that it replaces changes nothing.

**Test.** `test_a_reload_of_the_current_optimizer_state_keeps_the_offset_of_its_copy`.

**Cost.** One hash of the copies for each load.
