# H170: commands said that an unconnected peer passes a document on

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `publish --socket` on a dormant peer printed "passes it on", although no other peer got the generation until it woke.

**Cause.** The message of `publish`, `configure` and `revoke` did not depend on the peer's state.

**Fix.** It now says that the peer has no connection.

**Test.** `test_publish_reports_a_peer_that_cannot_pass_the_generation_on_yet`.

**Cost.** One status request.
