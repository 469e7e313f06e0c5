# H941: an outdated snapshot made its running original take a new id (fixed if the snapshot catches up in 4 rounds)

**Found by.** A tester (a language model), on real processes. The fix of [H751](H751-running-snapshots-evict-each-other.md) caused it.

**Symptom.** A snapshot started beside its original, which had since published an update. In 4 of 11 runs both took a new id, and before that fix in 0 of 8. The original counted a rollback, and twice its pending update did not become final. An owner also left its account on every disk.

**Cause.** The first `PeerIdConflict` goes to the greater incarnation, which is random, and can arrive before the download that shows the snapshot to be outdated.

**Fix.** A peer takes a new id only once such messages have continued for 4 rounds. An outdated snapshot has usually given up the id by then. No estimate depends on that time, since either process may take a new id at any moment.

**Test.** `test_a_running_owner_keeps_its_id_beside_an_outdated_snapshot` in `tests/protocol/test_forks.py`. On real processes, the original now kept its id in 12 of 12 runs.

**Cost.** Two snapshots with equal state replace each other's connections for 4 more rounds.
