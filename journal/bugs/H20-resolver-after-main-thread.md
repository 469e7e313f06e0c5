# H20: no host name could be dialed after the main thread returned

**Found by.** A language model's independent check of the network.

**Symptom.** A peer in another thread never reconnected to its seed.

**Cause.** `loop.getaddrinfo` uses an executor that refuses work at interpreter shutdown.

**Fix.** Each query runs in a daemon thread. Python 3.12.0 to 3.12.2 refuse to start any thread at that point.

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.
