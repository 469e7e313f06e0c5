# L1230: a brief reconnection discarded a blocked trainer's deferred progress

**Found by.** Two independent testers (language models), on real processes. 0.5 has it too.

**Symptom.** Trainers deferred their progress behind steps that waited for a full batch. After `pushsum configure` had lowered `min_aggregation_count`, 2 of 6 saved no step for that progress.
With short intervals and five changes of settings, 6 of 6 saved none. If another trainer filled the batch instead, each saved one step.

**Cause.** New settings close all connections, so a peer is not current for about 0.15 s. An interval that ended then marked the trainer as cut off, for the whole deferral.
The norm of the pending step was therefore [deducted](L29-deferred-progress-zeroed.md) from the mean of the intervals, which leaves nothing if they are of equal size. Any other reconnection did the same.

**Fix.** A peer counts as cut off only once it has not mixed for 2 rounds. Each of the 6 trainers now saves its step.
Progress that is deferred during a shorter outage counts as the mean of its intervals, like that of a connected trainer.
A limit of `mix_timeout_rounds`, or of a round since the peer was last current, missed the short partitions of two existing tests.

**Test.** `test_a_reconnection_for_new_settings_keeps_the_progress_behind_a_held_step` in `tests/training/test_interrupted_intervals.py`.
