# W111: the frozen target of a penalty was overwritten

**Found by.** A language model's independent check of the clients. It came from the fix for W20.

**Symptom.** With an optimizer like RecAdam, the pretrained model in its parameter group moved with each load.

**Cause.** Any optimizer state near the weights counted as a copy of them.

**Fix.** State under an unknown key is not written until training has changed it. The moves that it has missed
until then are added at that point. Optimizers are nearly linear in their copies, so later steps make up for the delay.

**Test.** `tests/training/test_weight_copies.py`.

**Cost.** Such state is sampled twice a step, and its missed moves take one copy of the weights. An origin under an unknown key is not
moved, as in 0.3. An update that is saved within one step of the first write can hold a return that the next one cancels.
In a pytree or a dict, that holds for the whole first update after the join.

The state of excluded parameters had the same fault, and is now neither moved nor checked.
