# H27: a call in a signal handler could deadlock

**Found by.** A language model's independent check of the local API.

**Symptom.** About one in 30 processes never returned from `suspend` in a SIGTERM handler.

**Cause.** The interrupted call held the front end's lock. It could also hold its future's lock, which the loop needs.

**Fix.** The lock is reentrant, and results arrive through a `SimpleQueue`, which has no Python-level lock. An independent check
then hung `suspend` by interrupting a log call, whose handler's lock the peer needed for its own records. A `Peer`'s threads now pass
records to a relay thread, and wait for it for at most a second. A third check hung it inside `getLogger`, so the
library's loggers also test their level without the module's lock. The first relay ran filters twice, and ended at a handler's exception.

**Test.** `tests/peer/test_unusual_calls.py`. It closes the peer at every line of a call, and suspends it inside a log call.

**Cost.** One more thread for each `Peer`. Log handlers run in that thread.
