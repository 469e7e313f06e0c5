# W367: both copies of a directory sent its rounding remainder (fixed, with one related limit)

**Found by.** A review by a language model.

**Symptom.** A remainder counted twice after a copy.

**Cause.** It has no label, and enters the next entry of whichever disk has it.

**Fix.** A directory drops it when it turns out to be a copy, as it does the remainder of compressed steps.

**Test.** `test_only_the_original_keeps_the_rounding_remainder` in `tests/protocol/test_moved_directories.py`.

**Cost.** A moved directory loses one remainder, as an uninstalled phone does.

**A batch of several updates.** A copy that was taken between the write and the sync of a batch has one entry with those updates and the earlier pending ones. If a power failure then took the batch from the original, the earlier ones
counted twice, unless the batch had only one update. The log now has the size of its last batch, and the copy gives up that many labels. Those updates were never acknowledged.
See `test_a_copy_with_several_updates_that_its_original_has_lost_repeats_no_earlier_update` in `tests/protocol/test_label_jumps.py`.

**A snapshot of a process's memory that is resumed twice stays open.** Each copy has the same state, incarnation and files as a process that was only paused. While it is offline it also gets the same inputs, so it must return a receipt with the next label, and
both use that label for different updates. Later, the one that finds its label published sees the same manifest as if its own upload had counted. Any pending update at the time of the snapshot is the form of [L3](L3-copied-disks.md) that is final on both sides.

**Check.** A tester (a language model) found a gap for updates after the snapshot: their values differ, so a digest of each author's updates in the manifest, at 8 bytes an author, would show the second copy that its update is missing; that is not built.
It stays untried, and would change the format of every manifest.

**Expected failure.** `test_the_manifests_show_which_update_of_a_twice_resumed_process_counts` in `tests/protocol/test_known_issues.py`.
