# W56: opening judged the model before its first dial had ended

**Found by.** A language model's independent check of the network.

**Symptom.** With a lookup of 5 s, an updated app could never resume with a published schema, and a wrong model joined
without an error.

**Cause.** After 2 s, having no partner yet counted as having no reachable peer.

**Fix.** A new peer, or one with another schema, waits for the outcome of its first dials to seeds, up to `join_timeout_s`.

**Test.** `tests/peer/test_seed_names.py`.

**Cost.** If all seeds drop packets, such a peer opens after the dial timeout instead of 2 s.
