# H992: a second outdated snapshot makes its running original take a new id (fixed)

**Found by.** A tester (a language model) that checked the fix of [H941](H941-outdated-snapshot-replaces-id-of-original.md), on real processes.

**Symptom.** Three outdated snapshots started beside their original, about 10 rounds apart. In 2 of 9 runs the original took a new id at the second, and in none at the first. The estimates were right.

**Cause.** `Engine.record_id_conflict` kept the time of the first conflict for K + 4 rounds, whatever the other process was. Two short ones counted as one that lasts.

**Fix.** `PeerIdConflict` names the incarnation of the other process, and a peer takes a new id only if two conflicts with one incarnation are 4 rounds apart. The limit of K + 4 rounds is gone.
Ending a conflict after a pause was rejected, since two snapshots on slow links might never report theirs often enough.

**Test.** `test_a_running_peer_keeps_its_id_beside_successive_outdated_snapshots` in `tests/protocol/test_forks.py`, and the test after it. On real processes, the original now kept its id in 7 of 7 runs with three snapshots each.

**Cost.** Up to 9 bytes in that message.
