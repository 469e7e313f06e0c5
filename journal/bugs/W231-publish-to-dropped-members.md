# W231: an owner's wait returns while its publish to a lost member is undelivered

**Found by.** The fault search: seed 5 at 52718f4.

**Symptom.** A weightless owner published its own update to its only member, which did not get it before both had joined another group. The wait returned an estimate without that update, one round before the delivery.

**Cause.** An owner waits only for the acknowledgments of its present members (`mixing/recovery/own_publishes.py`).

**Fix.** Not attempted. A member that is uninstalled never acknowledges, so waiting for all would block a published update.

**Test.** `tests/protocol/test_dropped_members.py`, expected to fail.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_wait_of_a_light_owner_returns_its_whole_update_although_its_block_is_undelivered` in `tests/protocol/test_interrupted_updates.py`.
