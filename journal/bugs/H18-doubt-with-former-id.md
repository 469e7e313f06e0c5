# H18: a restored owner waited for its own former id

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The wait timed out with no peer absent.

**Cause.** The backup named the peer itself as the holder of its update. The rollback changed its id, and nobody
answered for the old one.

**Fix.** A rollback renames the peer in its saved publications. A wait for an update that was in the restored sum then raised,
since the original may not have published it ([W2](W2-wait-returns-early.md)). Members now send the publishes that they have seen with their
evidence of the fork, and the wait returns if one follows the backup. Without that evidence it still raises.
At first one member's receipt of the publish was enough, and an independent check got a fifth of the update from an owner behind a partition.
The owner must now also have reported that all its shares were acknowledged. So the wait still raises if that run has lost any peer with a share in flight.

**Test.** `tests/protocol/test_doubt_release.py`: `test_a_restored_owner_does_not_wait_for_its_former_id`.

**Cost.** One appended field each in `OwnerReport`, `ForkCheckReply` and `RolledBack`. A member keeps one entry a stripe for its last 32 owners, in memory.
