# W151: the trainer corrupts optimizer state named z (open)

**Found by.** A language model's independent check of the fix for W20.

**Symptom.** With FTRL, another peer's update of 0.05 became -0.5; release 0.3 erased it to 0. With `ScheduleFreeWrapper`, a
phone's own training ended 17% off, against 0% in 0.3.

**Cause.** The state key `z` is taken for a copy of the weights without a check of its values. Copies move in the optimizer's
hook, and not when the weights are written.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
