# H30: `Client` refused an expired receipt that `Peer` accepted

**Found by.** A language model's independent check of the core under load.

**Symptom.** `UpdateConflictError` after 11,000 later updates.

**Cause.** `Client` sent only the id, which does not give the update's index or generation.

**Fix.** It sends the receipt, as for [W31](W31-foreign-receipt.md).

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.
