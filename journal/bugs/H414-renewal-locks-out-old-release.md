# H414: `renew` and `enroll` wrote credentials that 0.4 refused

**Found by.** An independent tester (a language model), on real processes.

**Cause.** The file's copy of the settings listed all of the present release's, and 0.4 refuses an unknown key.

**Fix.** The copy has the values of the signed document, and its defaults are comments.

**Limit.** If the operator signs another value for a setting that 0.4 lacks, 0.5 needs that key and 0.4 refuses it. No one file suits both.

**Test.** `test_credentials_name_only_settings_that_the_signing_release_knows`.
