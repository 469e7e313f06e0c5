# W71: the reversal of a small swap was submitted

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** With Lightning and a schedule-free optimizer, the swarm moved 1.31 times the training.

**Cause.** The swap was inside a block and its reversal outside. That was recognized only after the next step, and only
if the swap was over five steps long.

**Fix.** The trainer also compares the weights just before the optimizer steps, where the reversal is exact.

**Test.** `tests/training/test_replacement_accounting.py`.
