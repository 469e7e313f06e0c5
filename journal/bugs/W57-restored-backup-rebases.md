# W57: a restored backup rebased weight that was written off

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** All training since the backup counted again: 16 for 11.

**Cause.** The rollback wrote off the old mass, and kept the rebase as an update.

**Fix.** A peer rebases only after its restart check. The rebase is entered as resumed mass, so a later rollback writes
it off too.

**Test.** `tests/training/test_rebase.py`.

**Cost.** As for other resumed mass, that is exact for four restarts.
