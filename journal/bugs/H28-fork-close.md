# H28: a forked child hung in `Peer.close`

**Found by.** A language model's independent check of the local API.

**Symptom.** The child never exited if a trainer had just recorded a metric.

**Cause.** Any call in the child waited for a loop thread that the child does not have.

**Fix.** A call from another process raises `PeerStateError`, and closing does nothing.

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.
