# W298: both copies of a directory submitted a trainer's deferred progress (open)

**Found by.** A language model's independent check on real processes.

**Symptom.** After a directory was cloned, one interval of training had the factor 1.5. A restore repeats it in the same way. The excess is at most one step for each copy.

**Cause.** Deferred progress is in the checkpoint, and has no label until it is submitted. Each copy's trainer submits it under its own `update_id`.
The id from [W72](W72-deferred-progress-twice.md) only protects trainers that share a checkpoint.

**Why it is open.** A trainer could discard the progress once `rollback_count` has changed. That would lose saved training whenever a directory is merely moved to another disk.

**Test.** `test_deferred_progress_counts_once_after_its_disk_is_copied` is expected to fail if both copies resume. It passes if either one does.
