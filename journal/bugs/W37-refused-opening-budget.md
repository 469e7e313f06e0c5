# W37: a refused opening erased the running budget

**Found by.** A language model's independent check of the network.

**Symptom.** After one opening with too small a limit, the peer spent its original budget a second time.

**Cause.** Other limits start a new budget, whose record was written when the failed opening closed.

**Fix.** An opening that raises `InvalidInputError` restores the record that it replaced.

**Test.** `tests/peer/test_changed_settings.py`.

**Cost.** None.
