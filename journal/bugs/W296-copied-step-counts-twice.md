# W296: a pending step counted twice after its disk was copied

**Found by.** A language model's independent check on real processes.

**Symptom.** With 4 unpublished steps on a disk that was then copied, the fourth had the factor 2 if the copy saved another step, and 1.5 if the original did.

**Cause.** A full log adds a new step to its last entry, and the sum gets the new label. The other disk still had that entry under its old one.

**Fix.** A copy adds nothing to an entry of its earlier id, and so has one more entry. The original drops a sum if a branch has only a first part of its labels. The
later steps in that sum cannot be separated, and their receipts get the scale 0. The earlier ones keep their expected scale. A `Trainer` never fills the log.

**Test.** `test_a_step_in_a_full_log_counts_once_after_its_disk_is_copied`. Without the fix, 6 of its 8 cases fail.
