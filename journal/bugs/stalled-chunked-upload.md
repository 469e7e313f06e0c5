# A stalled chunked upload blocked other large updates

**Found by.** A language model's independent check of the operator's tools, as a lead.

**Symptom.** Every request body over 128 KiB waited until the stalled one timed out after 60 s.

**Cause.** A body of unknown size reserved the whole memory limit.

**Fix.** It reserves only what has arrived, from a second pool of half the limit. Only if that is used up does it wait
for the whole limit.

**Test.** `tests/peer/test_http_server.py`.

**Cost.** Request bodies can take 1.5 times the limit.
