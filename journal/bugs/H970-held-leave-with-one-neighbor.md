# H970: with `hold`, a phone that had only one neighbor could never leave (fixed)

**Found by.** The fault search, once its seeds with `hold` ended with a handover (seed 97300162). The fix of [W100](W100-leaver-shows-entries.md) caused it.

**Symptom.** Without any fault, `leave` timed out with "too few running peers have saved its rounding remainders", although four other members ran. It needs phones that cannot punch, and one public peer.

**Cause.** With `hold`, the two shares of a leaver's rounding remainder need different neighbors. Such a phone links only to its rendezvous, and nothing made it look for a second.

**Fix.** While a share has no receiver, the leaver links to one of the peers behind NAT that its neighbors have named. The rendezvous relays the tunnel, and cannot read it.

**Test.** `test_with_hold_a_phone_whose_only_neighbor_is_its_rendezvous_can_leave` in `tests/protocol/test_nat.py`. On five real processes, four of them dial-only, `leave` timed out after 20 s before, and returned in 0.2 s afterwards (one run each).

**Cost.** One tunnel for such a leave.
