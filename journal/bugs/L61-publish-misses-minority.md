# L61: a lost owner's publish that has missed a minority loses their parts (open)

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner of six peers is uninstalled while one member lacks its last publishes. Their updates count 0.84 times, as in 0.3.

**Cause.** That member's parts are only on the lost disk.

**Fix.** Open. The first recovery reverted such a publish everywhere. That was exact for the remaining members, but erased the published
updates of the owner and of members that had left. The lagging member could instead get the publish from another member, credit it and
commit its negative to the owner. That was not built.

**Test.** `test_a_publish_that_has_missed_members_loses_no_update[1]`, expected to fail.

**Cost.** None.
