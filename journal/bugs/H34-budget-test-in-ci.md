# H34: the budget test failed now and then

**Found by.** CI, in 2 of 3 suites.

**Symptom.** `test_a_peer_hands_over_within_its_budget_whoever_trains` never converged.

**Cause.** A slow sync is a pause, so the handover of the budget met [L11](L11-suspend-during-pause.md).

**Fix.** That of L11. A dormant peer that has passed its inbox on resumes as a new incarnation.

**Test.** `test_a_dormant_peer_leaves_no_share_open_and_resumes`. The budget test is unchanged, and passed 48 of 48 runs in which
2% of the syncs took 1 to 4 s.

**Cost.** That new incarnation writes the pending mass to disk once.
