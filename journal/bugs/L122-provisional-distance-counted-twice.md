# L122: 20 provisional steps replaced a model with 30

**Found by.** A language model's independent check of the clients.

**Symptom.** Weightless phones continued from the less trained model.

**Cause.** A step's length was added to a distance that already had other members' steps of that round, and its own queued ones.

**Fix.** The distance that a step reaches is fixed when it is saved, as for ordinary steps.

**Test.** `tests/training/test_rebase_provisional.py`.

**Cost.** None.
