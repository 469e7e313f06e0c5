# H23: a public peer stayed `outbound`

**Found by.** A language model's independent check of the network.

**Symptom.** After a settings change the first seed lost its stripes for good.

**Cause.** A dial-back request was lost when crossed connections were merged, and counted as a failure. A peer that dials
nobody never asks again.

**Fix.** A request counts only while its own connection is open. Once a recheck is due and impossible, an inbound connection
makes the peer public again.

**Test.** `tests/protocol/test_seed_retries.py`.

**Cost.** None.
