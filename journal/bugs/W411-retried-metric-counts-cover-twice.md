# W411: a retried metric counted its cover twice

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A peer gave a stopping neighbor cover, was killed, and got the same `metric_id` again. The value counted 1.1 to 1.5 times.

**Cause.** An id was saved only when its value went to the owner.

**Fix.** Before cover leaves, the peer saves for each id the fraction that it keeps. A retry after a crash adds that fraction.

**Rejected.** Saving the id as sent, with which the retry would be ignored, and the value would count 0.1 to 0.5 times.

**Test.** `test_a_retry_after_a_crash_adds_only_what_has_not_left_as_cover`.

**Cost.** A sync for each cover of values that have ids, and up to 160 kB of state.
