# L26: one block ended training by loading

**Found by.** A language model's independent check of the clients.

**Symptom.** After one evaluation in `replace_weights()`, a loop that trains by loading saved only zeros.

**Cause.** Any block, or any step without a load, turned that mode off for good.

**Fix.** Only a step that changes the parameters in place, and does not end with a load, turns it off.

**Test.** `tests/training/test_replacement_accounting.py`.
