# L306: a step from before the first contact was dropped although its base was the trained model

**Found by.** A review by a language model. The docs listed it as a limit.

**Symptom.** A peer that joined with the swarm's trained model, as an app may ship it, and saved a step before its first contact, lost that step.

**Cause.** The first branch counted as another origin unless the peer's model was the branch's initial one.

**Fix.** The peer's model is also compared with the branch's values. No step is uploaded before all stripes have mixed once, and a step of another origin in any stripe is dropped in all.

**Test.** `test_a_step_before_the_first_contact_counts_if_all_its_base_is_the_trained_model` in `tests/protocol/test_step_log.py`.

**Still dropped.** A step on a model that is over 2% from both has no meaning for the swarm's network, or is as outdated as a stale one. Its receipt has the scale 0, and its wait raises.

**Check.** A second language model found a gap: in a swarm that moves by over 2% within K rounds, such a base can be recent. A branch could keep the sketches of its last K blocks, and compare those too. That was not tried.
For any other base, the argument holds.

**Expected failure.** `test_a_step_before_the_first_contact_counts_if_its_base_is_a_recent_model` in `tests/protocol/test_known_issues.py`.
