# H166: a published update stayed in doubt after two suspends

**Found by.** A language model's independent check under load.

**Symptom.** A stripe's owner changed while an update was on its way, and its peer suspended. The new owner suspended later. When the first peer resumed,
`wait_for_estimate(mixed_after=)` timed out, although every estimate had the update.

**Cause.** A restart assigns a released doubt to the stripe's last owner. That owner had expected no share, so it had no successor that could answer for it.

**Fix.** A suspending peer's `DepartureNotice` and `IdleReply` include each peer that may hold one of its doubts after a restart. That peer's own suspend then names a successor.

**Test.** `test_a_successor_answers_for_the_last_owner_of_a_peer_that_suspended_with_a_doubt`.

**Cost.** That owner's next suspend passes its inbox on.
