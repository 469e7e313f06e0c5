# H405: an update that was clipped to `max_update_norm` ended the job

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** One job in five raised "norm is 1; max_update_norm is 1".

**Cause.** The clipped delta was added to the float32 model and subtracted again. A clip in float32 can also exceed its own bound.

**Fix.** The job submits the arrays that `transform_update` has returned, and scales them into the limit if they are at most 0.1% above it. The error message has all digits.

**Rejected.** A tolerance in the peer's check, which would raise the limit for every caller.

**Test.** `test_an_update_that_is_clipped_to_the_swarms_limit_is_accepted`.
