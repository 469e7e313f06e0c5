# H63: a new peer waits for the departure timeout of a lost one

**Found by.** The fault search: seeds 2000033 and 2000315 at 260d731.

**Symptom.** Of two running peers, one was still adopting, and neither was current after 60 rounds.

**Cause.** The other lacks a lost peer's weight. It cannot tell that from being cut off from a newer model, so it serves no estimate (W17). Seed 13 at 68e425e was the case with several stale phones, which 5bf7267 fixed.

**Fix.** Open. Serving it would bring back the wrong answer of W17. Its disk and its messages are the same in both cases, so no protocol can fix both.

**Test.** `test_a_new_peer_adopts_before_the_departure_timeout_of_the_only_other_phone`, expected to fail.
So is the fault search's fixed seed 28, whose schedule has reached this case since d0ef847. It converges after 64 rounds, against a limit of 60.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_new_peer_adopts_before_the_departure_timeout_of_the_only_other_phone` in `tests/protocol/test_newest_estimate.py`.
