# L31: after a disk loss, a trainer saved only zeros

**Found by.** A language model's independent check of the clients.

**Symptom.** A `Client`'s peer restarted with an empty disk. `synchronize()` returned True, and the swarm got no step.

**Cause.** The trainer deferred its progress until the old disk's updates were published.

**Fix.** It forgets those updates when the peer's id changes or its update count falls.

**Test.** `tests/training/test_failing_calls.py`.
