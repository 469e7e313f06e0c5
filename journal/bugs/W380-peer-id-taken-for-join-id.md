# W380: callers looked up peer ids in the map of joins (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After an upgrade from 0.4, `peers` and `watch` showed no device as active, and `audit` listed running peers as unreachable. Each restart abandoned an account,
so half of the updates never became final. A directory that was moved by copying behaved alike.

**Cause.** A migration or a copy replaces `peer_id` and keeps the join's id. Both were `int`. Seven callers used one for the other, and nothing recorded which join a new id belongs to.

**Fix.** `JoinId` is a type of its own, and `JoinMap.find_join_id` is the only translation. The neighbor that receives a peer's join records the sender's id in `Join.peer_id`, as it records the name.
An audit treats a contact with the join id of an audited peer as that peer.

| Rejected | Reason |
|---|---|
| The join id in each neighbor's report | `peers` and `has_peer_left` concern peers that are no neighbors. |
| Keeping the peer id in a migration | Two copies of an old directory would share it, and 0.5 has already replaced it. |

**Cost.** 8 bytes a join on the wire and on disk, and one more flood of a join for each new id. Only the last new id of a join is known.

**Test.** `tests/upgrade/test_peer_ids.py`, `tests/peer/test_copied_identities.py`.
