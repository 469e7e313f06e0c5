# W55: a retry failed after a schema change

**Found by.** A language model's independent check of the clients.

**Symptom.** The retry of a saved update raised `GenerationMismatchError`.

**Cause.** The layout was checked before the receipt was looked up.

**Fix.** If the id has a receipt, the delta is compared with the saved update in its own layout.

**Test.** `test_retry_returns_its_receipt_after_a_schema_change`.
