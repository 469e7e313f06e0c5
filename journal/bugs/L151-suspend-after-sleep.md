# L151: `suspend` gave up at once on a phone that had just woken

**Found by.** A language model's independent check of the clients.

**Symptom.** After a sleep of 25 rounds it returned False in 0.04 s, with both seeds up. The last steps were only deferred, and later stale.

**Cause.** The peer closes its connections after a long stall, and the trainer took that for being offline.

**Fix.** Unless a wait has already timed out, `suspend` first waits for a current estimate.

**Test.** `test_suspend_waits_for_a_peer_that_is_about_to_reconnect`.

**Cost.** A phone that has just gone offline waits a round or 3 s, and at most a quarter of `timeout_s`.
