# W31: a wait accepted another peer's receipt

**Found by.** A language model's independent check of the core under load.

**Symptom.** Two peers had used the same id, and the wait returned an estimate without the update.

**Cause.** Only the id was compared.

**Fix.** The whole receipt is compared. `Client` sends it in a header, which an older peer ignores. Of an expired receipt
only the id and the index's range can be checked.

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.
