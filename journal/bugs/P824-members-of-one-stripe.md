# P824: a returning peer counted members in the first stripe only

**Found by.** A language model's reading of the code. It was not shown on real processes.

**Cause.** While its map of joins is behind, a peer counts the authors of an account. That was the first stripe's, but a step goes up in each stripe as soon as that one has caught up.
A phone that had last seen under 32 members could thus upload to a small batch in a large fleet.

**Fix.** It counts in the stripe with the most weight.

**Test.** `test_a_returning_peer_counts_the_authors_of_any_stripe_that_has_caught_up` in `tests/protocol/test_first_steps_of_a_fleet.py`.
