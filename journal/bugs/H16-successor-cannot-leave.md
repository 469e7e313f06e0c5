# H16: the successor of several leavers could never leave

**Found by.** A language model's independent check of the ledger.

**Symptom.** Every `leave` timed out, after sending 800 MB for a model of 1 MB.

**Cause.** A delivery had eight shares of any size, and exceeded the frame limit. After a failed attempt, the whole
outbox became one record, which exceeded it too.

**Fix.** Deliveries are limited in bytes. Outboxes, inboxes and observations are handed over in batches. A liability
keeps the newest blobs that fit one frame.

**Test.** `tests/protocol/test_handover_batches.py`.

**Cost.** A leaver still sends the blobs of every unconfirmed restart that it has inherited in the last 30 days, and
needs a timeout that allows for them.
