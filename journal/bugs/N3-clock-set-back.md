# N3: a wall clock that was set back hid a peer's downtime

**Found by.** The fault search.

**Symptom.** After all peers had been off, old shares entered as fresh ones.

**Cause.** A negative downtime counted as none.

**Fix.** A clock that has gone back by a round or more counts as K + 1 rounds of downtime.

**Test.** `tests/protocol/test_stale_mass.py`.

**Cost.** After a wrong verdict, up to eight rounds of installments. If every peer's clock is set back by less than its downtime, nothing can show it.
