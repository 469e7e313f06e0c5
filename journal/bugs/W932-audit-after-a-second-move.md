# W932: an audit listed a directory that was moved twice as unreachable (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After its second move or restore, a running peer was audited, and also listed as unreachable. The audit was provisional, and stayed so after that peer had left.

**Cause.** Other peers keep a contact for each id that the directory has had. The map of joins has only its first and its last id (W380), so one in between seemed to be an absent peer.

**Fix.** A peer saves the join of each id that a merge replaces in its map, and reports a disconnected contact with such an id under the join's id.

**Limit.** It keeps the last 256 such ids, and only those that its own map has had. The weights of an audit never depended on them.

**Cost.** Up to about 5 kB in a snapshot.

**Test.** `test_an_audit_lists_no_id_of_a_directory_that_was_moved_twice`.
