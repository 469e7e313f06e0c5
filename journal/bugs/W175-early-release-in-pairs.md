# W175: in pairs, a resumed phone released provisional mass early

**Found by.** `tests/simulation/provisional_search.py`: 6 of its first 20 seeds in pairs.

**Symptom.** While weight was still absent, a phone resumed and the swarm settled at up to 13.8 for 10.

**Cause.** The resumed phone counted as a partner before it had taken any weight, so the others seemed to hold all of it. And provisional mass that arrived as a stale share was credited like any withheld share.

**Fix.** The expected weight is the largest of the last 8 rounds. A stale share keeps its account.

**Test.** Seeds 11 and 37 of `test_updates_count_once_through_handovers_while_their_weight_is_absent`.

**Cost.** A release can start up to 7 rounds later.
