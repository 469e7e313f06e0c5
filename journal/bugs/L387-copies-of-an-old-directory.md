# L387: a second copy of an old directory changed the weight (fixed, unless the older copy upgrades first)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Restoring a backup from before the upgrade subtracted the phone's weight, or repeated an update.

**Cause.** A directory becomes up to three entries that are right only together: its join, its updates, and the repayment of its provisional weight. The engine dropped duplicates one by one, so the original's join was combined with the backup's other two.

**Fix.** A directory's announcement has a digest of its contents. Before it adds anything, a directory fetches the announcements. If a different copy has upgraded, or any copy in an earlier generation, it drops all its shares and cursors, and takes that copy's generation for its join.
It keeps only unsent updates whose indexes the other copy had not reached. Its other unpublished receipts never become final, since the two may have saved different updates under one index.
If it learns of the other copy only later, as when its first neighbor is new, it still repays no weight that the other has not announced.

## Still open

If the backup upgrades first, the original's exchanges since the backup are lost, and the weight is off by the difference of the two holdings. Two copies that upgrade before either has announced itself are combined as before.

A repair would replace the first copy's entries by the second's. An account is a sum, and an author drops an entry once it is final, so no disk has the mass to subtract. Keeping every old directory's mass for good would cost each phone
a model, and would not help once the first copy is deleted, which is the usual end of a restore. Correcting only the weight would leave a wrong mass. 0.4 itself could not undo what a restored backup had mixed. No attempt was built.

A share that two disks have is in doubt for good, so its receipts never become final. Making it final on one disk needs the other's consent, and that disk may be gone.

**Test.** The rollouts `1d0bd08-7`, `1d0bd08-17` and `1d0bd08-252`. `test_the_weight_is_exact_if_a_backup_upgrades_before_its_original` is expected to fail.
