# W70: an optimizer labeled "slow" had its state overwritten

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** The join set the learning rate and the decay rates of an Optax optimizer to the value of a scalar
parameter.

**Cause.** A key such as `slow` anywhere in the path marked state as a copy of the weights.

**Fix.** Only the innermost name counts.

**Test.** `tests/training/test_weight_copies.py`.
