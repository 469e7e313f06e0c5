# W28: a stale public peer's estimate replaced that of up-to-date phones

**Found by.** A language model's independent check of the core under load.

**Symptom.** Phones returned a model that was 50 rounds old as recent, and accepted it as a `base`.

**Cause.** Reachability outranked freshness in the choice of a group's estimate.

**Fix.** The rule of [L14](L14-restored-seeds.md): the coordinator first copies the newer estimate. Its own difference enters in installments.

**Test.** `test_a_stale_public_peer_takes_the_estimate_of_phones_that_cannot_punch`.

**Cost.** A coordinator of 0.3 still imposes its estimate.
