# L154: the retry of a metric that was never sent was ignored

**Found by.** A language model's independent check of the clients.

**Symptom.** A peer recorded a metric with an id, and closed while offline. After its restart, the retry counted 0 times. It came from the fix for W12.

**Cause.** The stop saved every id.

**Fix.** It saves only the ids of values that have left the peer.

**Test.** `test_a_retry_of_a_value_that_was_never_sent_counts_after_a_restart`.

**Cost.** None.
