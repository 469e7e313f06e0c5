# W6: a peer with no connection was current

**Found by.** An earlier check.

**Symptom.** A phone that joined through a leaving seed served its own model as current.

**Cause.** Every peer that it had observed had left, so it took itself for the last.

**Fix.** It is the last only if each leaver's successor is itself or has left too.

**Test.** `tests/protocol/test_last_peer.py`.

**Cost.** None.
