# W177: a wait returned half of an update while absent weight returned

**Found by.** A language model's independent check under load.

**Symptom.** For a few rounds, `wait_for_estimate(mixed_after=)` returned 0.56 of an update that was published with provisional weight.

**Cause.** The returned weight enters the mean before the provisional mass for it does, and those publishes counted as complete.

**Fix.** A member's updates are unconfirmed from when its group lists returned weight until a complete publish after the release. Released mass counts as a correction, so a publish that lacks much of it is not complete.

**Test.** `test_a_wait_returns_no_estimate_that_the_returning_weight_has_diluted`.

**Cost.** Such a wait lasts about 11 rounds if the returned weight is stale. `get_estimate` still shows the dip.
