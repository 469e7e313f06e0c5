# W14: a rebase repeated the last update

**Found by.** A language model's independent check of the clients.

**Symptom.** Three phones that saved 100 without waiting returned to an average of 199.

**Cause.** The estimate that each rebased on already had those updates.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). An update counts toward a lead only if it is published within K
rounds, in the run that saved it.

**Test.** `tests/training/test_rebase.py`.
