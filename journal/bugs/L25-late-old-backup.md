# L25: an old backup that was detected one run late created weight

**Found by.** A language model's independent check of the core under load.

**Symptom.** The copy rolled back but owed nothing: a weight of 6 of 5.

**Cause.** As for L13. The last restart had resumed no weight, since the copy had suspended.

**Fix.** That of L13.

**Test.** `tests/protocol/test_long_lineages.py`: `test_an_old_backup_that_is_detected_one_run_late_owes_its_weight`.

**Cost.** None beyond L13.
