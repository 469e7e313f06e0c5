# H750: an overloaded peer never retried some of its seeds and lost addresses

**Found by.** The fault search, in a seed with two slow peers. The code is that of 0.5.

**Symptom.** The first seed left, and a new peer started at its address. The other peer dialed only its second seed, which did not exist, for 60 rounds.

**Cause.** Each retry advanced by two addresses, but an overloaded peer's handshake budget allowed one dial. With an even number of addresses, the same half was always skipped. Lost addresses also took the budget from all seeds.

**Fix.** An address that lacks the budget stays the next one. Lost addresses and seeds alternate in going first, whenever the first of them uses up the budget.

**Test.** `test_a_peer_with_a_budget_of_one_handshake_retries_every_address`.
