# H444: a few fast trainers never published while slow ones filled each batch

**Found by** the simulator's check of full batches, in a seed with eight slow trainers and one fast one. The fast one's step waited for 60 rounds in both stripes.
Two of the slow ones were copies with the same step, so their batch in one stripe also failed in every round, although the ninth trainer would have filled it.

**Cause.** With fewer fast trainers than a full batch, the owner added their offers to those of the slow ones only if those were too few. Otherwise it left them for a fast batch, which could not form.

**Fix.** They always share the slow trainers' collection.

**Cost.** Such fast trainers train at the slow ones' pace, as they already did beside fewer slow ones (H65).

**Test.** `tests/protocol/test_few_fast_trainers.py`.
