# W30: an id with a surrogate pair applied twice

**Found by.** A language model's independent check of the local API.

**Symptom.** After a restart the receipt was missing, and a retry doubled the update.

**Cause.** The log's JSON reads a high and a low surrogate back as one character.

**Fix.** Such an id is refused. Normalizing it was rejected, since two different Python strings would then share a receipt.

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.
