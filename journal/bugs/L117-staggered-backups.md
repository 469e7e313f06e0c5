# L117: restoring all peers from staggered backups keeps part of an update (not fixable)

**Found by.** A language model that tested the fix for L90.

**Symptom.** Four simulated peers were backed up in turn under updates, and all restored. With 2.5 to 7.5 rounds between an update and the next backup, every update was
exact in 7 of 7 runs. With half a round, the last updates were wrong in 7 of 7: in groups they lacked whole stripes, and in pairs they counted 0 to 1.5 times.

**Cause.** Such backups are no consistent snapshot. An update that is saved after its peer's backup goes to one owner for each stripe. Until it is published, a stripe whose owner was
backed up earlier is in no backup. In pairs, the same holds for the part that each peer has.

**Fix.** None is possible. The missing values are on no surviving disk, and the parts that survive are in anonymous sums, so they cannot be removed either.
Stop or suspend the peers, or their updates, before backing up a whole swarm.

**Test.** `test_an_update_between_the_backups_of_all_peers_counts_whole_after_their_restore`. Its unpublished case is expected to fail.

**Cost.** None.

**With labelled shares.** [Fork rescue](../fork-rescue.md) does not help. The missing stripes were only on the author's overwritten disk and in blocks of overwritten disks, so two updates that differ only there leave the same backups.
Removing the surviving stripes would need their mass, which is in one sum with other updates.

**Check.** A tester (a language model) found no gap: the missing stripes are on no disk, and the others are in sums that cannot be split.
