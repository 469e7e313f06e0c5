# H50: honest steps were refused as overwrites

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** With L-BFGS, `step()` raised `InvalidInputError` once another peer trained.

**Cause.** The fix for W20 refused a step that undoes a load. Any solver that converges locally does that, even bit for
bit.

**Fix.** That rule is removed.

**Test.** `tests/training/test_unreported_changes.py`.

**Cost.** A copy of the weights that the trainer cannot reach undoes loads again (W20).
