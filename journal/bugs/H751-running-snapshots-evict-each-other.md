# H751: two running snapshots of one directory replaced each other's connections (fixed)

**Found by.** `test_two_copies_that_reach_the_same_height_both_keep_their_updates`, which began to fail after an unrelated change.

**Symptom.** Two snapshots kept one peer id while neither saw that id further ahead. Each neighbor kept only the newer connection, and the other copy dialed again at once: four peers made about 98 dials a round in each of 16 simulated runs.
All estimates were right, but a copy was not current while it had no connection.

**Cause.** `Connections.register` took another incarnation of a peer id for a restart.

**Fix.** A neighbor that sees a replaced incarnation return, while its replacement has answered a ping, has proof that two runs overlap. It sends `PeerIdConflict` to the greater incarnation, which takes a new id like any copy (`overlay/incarnations.py`) if the conflict [lasts](H941-outdated-snapshot-replaces-id-of-original.md).

| Rejected | Reason |
|---|---|
| A pause between dials | It only slows the replacements. |
| Any return of a replaced incarnation as the sign | The delayed Hello of a stopped run would make its restart give up its accounts. |

**Test.** `test_two_copies_that_run_side_by_side_keep_their_connections` and the two tests after it, in `tests/protocol/test_forks.py`. Four real processes made 29 dials a round before, and none after.

**Cost.** One message type, and a ping when a restart replaces an open connection. After a delayed Hello, the running peer is refused by that neighbor for one timeout. Two snapshots without a common neighbor still share their id until they have one.
