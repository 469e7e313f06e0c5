# W56: opening judged the model before its first dial had ended

**Found by.** A language model's independent check of the network.

**Symptom.** With a lookup of 5 s, an updated app could never resume with a published schema, and a wrong model joined
without an error.

**Cause.** After 2 s, having no partner yet counted as having no reachable peer.

**Fix.** A new peer, or one with another schema, waits for the outcome of its first dials, up to `join_timeout_s`.
A first version counted only dials to seeds, and missed a resumed peer that dials its saved contacts.

**Test.** `tests/peer/test_seed_names.py`.

**Cost.** If all seeds drop packets, such a peer opens after the dial timeout instead of 2 s.
