# H36: the last peer was never current

**Found by.** A language model's independent check of the core under load.

**Symptom.** After a peer had moved to another address and left, the remaining one neither published nor suspended.

**Cause.** The leaver's former address stayed among the lost ones.

**Fix.** Lost addresses do not count once all observed peers have left: a successor inherits its leaver's observations, so it has one of whoever was there.

**Test.** `tests/protocol/test_last_peer.py`.

**Cost.** None. A copy of a disk that was destroyed instead of leaving still counts as an absent peer.
