# W302: a stale step was published when its phone woke

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A step that was 60 rounds and 60 blocks old entered 2 to 4 of 8 stripes.

**Cause.** The author judged it by the block count of a replica from before its sleep. Only a restart made it wait for a catch-up.

**Fix.** A step that is over K rounds old gets its first upload only while all stripes have caught up with a recent heartbeat. A younger step cannot be stale, and does not wait. The check is repeated when the mass is requested.

**Test.** `test_the_age_of_a_step_is_judged_after_the_download_that_follows_sleep` in `tests/protocol/test_step_log.py`.

**Cost.** A peer that always lags by over 2 rounds and a timeout cannot publish a step that it has failed to upload for K rounds.
