# W176: a coordinator of release 0.3 caused a release of provisional mass

**Found by.** A language model's independent check of an upgrade.

**Symptom.** The estimate rose from 3 to 4.33, although no weight had returned.

**Cause.** That coordinator drops `Member.provisional_weight`, so provisional weight counted as returned weight.

**Fix.** Such a configuration does not advance the account.

**Test.** `test_a_configuration_of_release_0_3_releases_no_mass`.

**Cost.** None.
