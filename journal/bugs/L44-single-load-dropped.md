# L44: the first load of a trained copy was dropped

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** A loop that trained a copy, loaded it and called `step()` once a run saved nothing.

**Cause.** The fix for W18 accepted a first load only if a second of at least a tenth of its size followed.

**Fix.** A second load of any size accepts it. So does a synchronization, unless an optimizer of the module has stepped
or has gradients.

**Test.** `tests/training/test_replacement_accounting.py`.

**Cost.** Two cases of W18 are open again.
