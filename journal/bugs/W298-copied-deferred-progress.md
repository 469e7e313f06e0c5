# W298: both copies of a directory submitted a trainer's deferred progress

**Found by.** A language model's independent check on real processes.

**Symptom.** After a directory was cloned, one interval of training had the factor 1.5. A restore repeats it in the same way. The excess is at most one step for each copy.

**Cause.** Deferred progress is in the checkpoint, and has no label until it is submitted. Each copy's trainer submits it under its own `update_id`.
The id from [W72](W72-deferred-progress-twice.md) only protects trainers that share a checkpoint.

**Fix.** State without a label does not survive a detected copy. The deferral records `rollback_count`, and a trainer that finds another count discards it, with a warning and in `stale_updates`.
A job defers nothing ([L490](L490-last-round-of-a-budget.md)).

**Cost.** A directory that is moved by copying loses its deferred progress, which is worth at most one step and has no receipt. That had kept the bug open at first.

**Test.** `test_deferred_progress_counts_once_after_its_disk_is_copied`.
