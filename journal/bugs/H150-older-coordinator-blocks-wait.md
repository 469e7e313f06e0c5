# H150: under a 0.3 coordinator, a wait for an earlier update never returns after a restart

**Found by.** A language model's independent check.

**Symptom.** After all peers of a mixed group had restarted, `mixed_update_index` stayed 0 on the upgraded ones.

**Cause.** A publish is not complete while the configuration shows a heavy member as unmerged. A 0.3 coordinator does not broadcast the end of that merge.

**Fix.** Under such a coordinator, the flag delays a complete publish only as long as it delays gossip, which is 8 rounds from each join.
A first version waited 30 rounds and only once, so after a later merge a wait returned 17% of its update.

**Test.** `tests/protocol/test_older_coordinator.py`.

**Cost.** In such a group the wait can take those 8 rounds, and does not cover a merge that takes longer.
