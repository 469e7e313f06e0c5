# P1160: a value that a stopping peer could not hide went to two peers (fixed)

**Found by.** A tester (a language model), in a check of the fix of [K24](K24-holder-of-a-stopped-peers-metrics.md), which caused it.

**Symptom.** A phone stopped with a name that its neighbors lacked ([P3](P3-neighbor-receives-own-metrics.md)). Two of them then received its value, where one did before.

**Cause.** The second copy did not depend on the sum's contributors, as the owner's copy does.

**Fix.** With masked uploads, a sum goes to the second peer only if each name in it has 3 contributors. A swarm of fewer than 8 members, which reports every name to everyone, keeps both copies.

**Test.** `test_only_a_hidden_value_is_handed_to_a_second_peer` in `tests/metrics/test_privacy.py`.

**Cost.** Such a sum is lost if its one holder crashes within the window, as in 0.5. The two aims conflict: a copy that outlives any one peer is on two, and P3 has the argument against hiding it there.

**Expected failure.** `test_a_stopped_peers_value_that_no_neighbor_could_hide_survives_its_holder` in `tests/protocol/test_known_issues.py`.
