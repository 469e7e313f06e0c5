# W921: the retry of a deferred metric counted twice

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [P3](P3-neighbor-receives-own-metrics.md). A peer stopped while its neighbors were paused.
After its restart, a call with the same `metric_id` gave a window 2,003 examples instead of 1,003.

**Cause.** The stop saved the values as deferred. Their ids were saved only once another peer had taken the stop's sum, and none did.

**Fix.** The record that defers a stop's values also has their ids.

**Test.** `test_a_retry_of_a_deferred_value_counts_once_although_no_peer_took_the_stop_sum` in `tests/metrics/test_privacy.py`.

**Cost.** None.

Deferral has since been [undone](P3-neighbor-receives-own-metrics.md), and this fix and its test with it.
