# W14: a rebase repeated the last update

**Found by.** A language model's independent check of the clients.

**Symptom.** Three phones that saved 100 without waiting returned to an average of 199.

**Cause.** The estimate that each rebased on already had those updates.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). An update counts toward a lead only if it is published within K
rounds, in the run that saved it.

**Test.** `tests/training/test_rebase.py`.

**Open in 0.4.** If other training gives an estimate a lead, a rebase also copies a late update in it, although that was
scaled for the absent weight too. The average stays below the estimate that was served. In seed 244 of the night
search, in groups, a step then counted 1.13 times. A scalar distance cannot separate that update from the training.

**A failed attempt.** No peer rebased on an estimate with a late update that it lacked. The step's coefficient then was its receipt's, 0.25 instead of 0.33,
but the phone pulled the other training from 9.3 to 7.0. Any fraction of the rebase trades one error for the other: the returning peer sees only the
sum of the two, and masked uploads keep any other peer from knowing the step. Its test is an expected failure.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_unpublished_step_is_added_once_to_later_training` in `tests/training/test_returning_phones.py`.
