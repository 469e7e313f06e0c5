# W29: stale peers made each other current

**Found by.** A language model's independent check of the core under load.

**Symptom.** Of 13 peers that returned together in pairs, half served the old model as current, and their mass was never limited.

**Cause.** Any exchange or publish counted as a mix.

**Fix.** In both modes, a mix among stale peers counts only after a search of 2 rounds for a current peer, or after 8 if one was found. In pairs they prefer that peer as a partner.

**Test.** `test_stale_peers_that_return_together_become_current_only_through_a_current_peer`.

**Cost.** A swarm that was wholly off for K rounds is current up to 2 rounds later, and each peer sends up to 32 more shuffles.
