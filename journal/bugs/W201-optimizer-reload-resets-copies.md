# reloading an optimizer's current state reset its copies of the weights (open)

**Found by.** A language model's independent check of the fix for W20.

**Symptom.** After `optimizer.load_state_dict(optimizer.state_dict())`, a schedule-free iterate lost its offset from the weights.

**Cause.** Any load of optimizer state was taken for a checkpoint from other weights.

**Fix.** Ignoring a load whose copies equal those that it replaces was tried and undone. Lookahead's slow weights are often equal in an older
checkpoint, and the load of the model then moved them, which submitted half of a reversed spike. The reset loses only the copy's own lead.

**Test.** `test_a_reload_of_the_current_optimizer_state_keeps_the_offset_of_its_copy`, an expected failure.

**Cost.** None.
