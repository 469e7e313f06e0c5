# L387: a second copy of an old directory changed the weight (fixed, except for the mass of a backup that upgrades first)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Restoring a backup from before the upgrade subtracted the phone's weight, or repeated an update.

**Cause.** A directory becomes up to three entries that are right only together: its join, its updates, and the repayment of its provisional weight. The engine dropped duplicates one by one, so the original's join was combined with the backup's other two.

**Fix.** A directory's announcement has a digest of its contents. Before it adds anything, a directory fetches the announcements. If a different copy has upgraded, or any copy in an earlier generation, it drops all its shares and cursors, and takes that copy's generation for its join.
It keeps only unsent updates whose indexes the other copy had not reached. Its other unpublished receipts never become final, since the two may have saved different updates under one index.
If it learns of the other copy only later, as when its first neighbor is new, it still repays no weight that the other has not announced.

## A backup that upgrades first

The weight was then off by the difference of the two holdings. An announcement now has the directory's last local time and sequence number, so the original sees that the first copy was its backup. It adds the difference at its own estimate,
and takes a negative one back like provisional weight. In 10 simulated rollouts the weight was off in 8 before, by up to 2.2 of 13, and in none after. The estimate's error fell in 7, was equal in 2, and rose from 0.124 to 0.130 in one.
It is still up to 0.37, among 5 to 8 peers whose updates are as large as the model.
On real processes, the first version left a weight of 4 instead of 3, because the backup was deleted before it could take back its provisional weight. The original now adds that entry too, under the same id.

**The mass has no fix.** The right correction is the original's mass minus the backup's. Let the backup's disk be deleted once its entry is final, as it is after a restore. In a second execution, the phone joined with `x` more mass, and a partner with `2x` less. After the backup,
the phone passed that `x` to the partner, which upgraded and was uninstalled. The original and the swarm's sum are the same in both, since the backup has added `x` more and the partner `x` less. But the right averages differ by `x` over the weight.
Only a copy of each directory's mass on another disk would tell them apart, and that would show one phone's model and unpublished updates.

Two copies that upgrade before either has announced itself cannot know of each other, and are combined as before. The weight can also stay off by a share that was in flight when the backup was made.

A tester (a language model) checked both arguments of this entry, and found no gap, but [more cases of a wrong weight](W951-restore-keeps-provisional-weight.md).

## Receipts that never become final

A share that two disks have is in doubt for good. Making it final on one disk needs the other's consent, and that disk may be gone. Of two copies that have saved different updates under one index, only one counts, and its announcement
does not show which. `is_final=False` is then the only true answer, as it is for [L388](L388-old-plain-updates-after-training.md).

**Test.** The rollouts `1d0bd08-7`, `1d0bd08-17` and `1d0bd08-252`, and `test_the_weight_is_exact_if_a_backup_upgrades_before_its_original`. `test_the_average_is_exact_if_a_backup_upgrades_before_its_original` is expected to fail.
