# H27: a call in a signal handler could deadlock

**Found by.** A language model's independent check of the local API.

**Symptom.** About one in 30 processes never returned from `suspend` in a SIGTERM handler.

**Cause.** The interrupted call held the front end's lock. It could also hold its future's lock, which the loop needs.

**Fix.** The lock is reentrant, and results arrive through a `SimpleQueue`, which has no Python-level lock. A signal that
interrupts the application inside a logging handler can still block the peer's own log calls, as the `logging` documentation
warns.

**Test.** `tests/peer/test_unusual_calls.py`. It closes the peer at every line of a call.

**Cost.** None.
