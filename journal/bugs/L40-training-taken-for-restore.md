# L40: honest epochs were dropped as restores

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** On uneven data, 29 of 30 epochs were dropped while `synchronize()` returned True.

**Cause.** The fix for W11 took a large step that ends at earlier values for a copy. A return to a local optimum is such
a step.

**Fix.** That rule is removed. A change that no hook or block reports is training.

**Test.** `tests/training/test_unreported_changes.py`.

**Cost.** An unmarked copy of earlier weights is submitted again (W11).
