# W102: a recovered update can count negatively while its owner returns (open)

**Found by.** The tests of the fix for [L1](L1-lost-owner.md), which caused it, and a language model's independent check.

**Symptom.** In 7 of 64 random runs on real processes, an update counted down to -0.95 times, for up to 18 rounds of a partition.
It was exact afterwards. After a switch to pairs, it counts -0.75 times on its own peer.

**Cause.** The refund of a compensation and the owner's sum cancel, but enter on different peers and at different times.

**Fix.** In part. A compensation now waits 30 rounds while a second member is absent too, so a shorter partition causes none. One of
those runs was repeated, and had no negative coefficient. [W100](W100-compensation-absent.md) has a design in which both enter on one disk.

**Test.** `test_a_recovered_update_never_counts_negatively_when_its_owner_returns`, expected to fail.

**Cost.** None.
