# L61: a lost owner's publish that has missed a minority loses their parts

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner of six peers is uninstalled while one member lacks its last publishes. Their updates count 0.84 times, as in 0.3.

**Cause.** That member's parts are only on the lost disk.

**Fix.** The lagging member asks another for the publishes that follow its last estimate, and compensates its parts of them.
Members keep a publish only until the owner confirms it, which waits about 3 rounds for a lagging member. A longer backlog is still lost:
keeping all 16 rounds of one would take that many coded models of memory.

The first recovery reverted such a publish everywhere, which erased the published updates of the owner and of members that had left.

**Test.** `test_a_publish_that_has_missed_members_loses_no_update[1]`. `test_a_long_backlog_of_publishes_loses_no_update` is expected to fail.

**Cost.** One request after a failure.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_block_that_has_missed_peers_loses_no_update` in `tests/protocol/test_stopped_owner.py` and
`test_a_stopped_peer_gets_a_published_update_although_the_owner_is_uninstalled` in `tests/protocol/test_stopped_owner.py`.
