# W151: the trainer corrupted optimizer state named `z`

**Found by.** A language model's independent check of about 210 optimizers. It came from the fix for W20.

**Symptom.** With FTRL, another peer's 0.05 became -0.5. With `ScheduleFreeWrapper`, a lone peer's training was off by 15 to 19%.

**Cause.** FTRL's `z` is a sum of gradients. The wrapper swaps `z` with the weights before the step hook, which moved the copies.

**Fix.** FTRL is refused. Copies move together with the write ([W110](W110-refreshed-copy-moved.md)).

**Test.** `tests/training/test_weight_copies.py`.
