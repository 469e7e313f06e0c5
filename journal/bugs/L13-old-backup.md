# L13: the rollback of an old backup deleted later updates

**Found by.** A language model's independent check of the core under load.

**Symptom.** A backup from 10 restarts earlier was restored, saved an update offline, and restarted. The update was
written off.

**Cause.** Evidence had only the last 8 incarnations. Without overlap, the fork was placed at the last restart.

**Fix.** Observers archive the entries that a peer no longer announces, pass them to successors, and send them to a
copy, which then finds the true fork. If no observer has them within a timeout, start times locate it, but only if they
show a restore: every incarnation after the fork started after the other branch's last.

The same loss occurred in pairs after five offline starts, because the blob of the restored mass was deleted. The first
of a run of offline starts now keeps its blob.

**Test.** `tests/protocol/test_long_lineages.py`: `test_an_old_backup_keeps_the_updates_saved_after_its_restore`,
`test_the_debt_of_a_backup_with_weight_is_exact_after_many_offline_starts`.

**Cost.** Up to 32,768 more lineage entries on a disk, and one more restart blob during a run of over five offline
starts.
