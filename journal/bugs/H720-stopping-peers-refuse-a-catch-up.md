# H720: two stopping phones with budgets kept a third from catching up

**Found by.** An independent tester (a language model), on real processes. It came with [the limit on what a reserve serves](H7-spent-budget.md#with-accounts), and was in no release.

**Symptom.** Two phones suspended, each with a step that waited for a full batch. A trainer that returned was not current for 25 s, and both `suspend` calls timed out. Before, all that took 4 s.

**Cause.** A peer on its reserve refuses large downloads once enough neighbors have its replica. It counted stopping neighbors, which refused for the same reason.

**Fix.** Only neighbors that are not stopping count.

**Test.** `test_peers_that_hand_over_do_not_count_each_other_as_sources`.

**Cost.** If all other holders are stopping too, the reserve pays for the download.
