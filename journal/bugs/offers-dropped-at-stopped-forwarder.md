# Offers were dropped while their next hop had stopped

**Found by.** `test_the_counts_are_exact_while_peers_stop_cleanly_and_return`, seeds 2 and 6, once smaller messages had changed its timing.

**Symptom.** A window of metrics lacked the values of a peer that had run throughout. In seed 2, none of that peer's offers reached the owner in six rounds, while one peer stopped in each round.

**Cause.** Only announcements bypassed a forwarder that had disconnected. Every other offer was dropped until the next heartbeat gave a new route. Metrics are offered every second round, at about the time
of an idle owner's heartbeat, and so just before the route is renewed.

**Fix.** Every offer then goes to a random connected peer. That matters more now that offers are seldom repeated. Both seeds pass with it.

**Test.** `test_an_offer_of_an_update_passes_a_forwarder_that_has_suspended`, in `tests/protocol/test_offer_load.py`.
