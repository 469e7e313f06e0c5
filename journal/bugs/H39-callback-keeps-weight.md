# H39: callbacks kept the weight after a schema change

**Found by.** A language model's independent check of the clients.

**Symptom.** After `GenerationMismatchError`, a stopped Lightning phone held 1,000 of 1,001 weight.

**Cause.** The callbacks closed the trainer without passing it the exception.

**Fix.** They leave the trainer as its own `with` block does.

**Test.** `tests/training/test_callback_accounting.py`.
