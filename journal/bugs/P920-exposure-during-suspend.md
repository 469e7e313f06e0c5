# P920: a job did not report a step that its suspend had exposed

**Found by.** An independent tester (a language model), on real processes. Ten phones ran short jobs without faults. An observer saw 181 steps in blocks of fewer than 8 authors, and the jobs' results counted 156.
A job that was interrupted after its only round published that step alone, with `exposed_uploads` 0 and no warning.

**Cause.** `JobResult.peer_counters` came from the last status before the suspend. After a deadline or an interrupt, the last step is uploaded during that suspend, and a stopping author waits for no batch.
No later call can show the count, since counters end with their run.

**Fix.** The job reads the counters after its peer has closed (`Peer.counters_at_stop`). They now also have the bytes of the suspend.

**Test.** `test_a_step_that_is_exposed_during_the_suspend_is_counted` in `tests/training/test_job.py`.

**Cost.** None.
