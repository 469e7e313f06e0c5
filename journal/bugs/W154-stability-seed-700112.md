# W154: a mass kill moved a settled peer (open)

**Found by.** Seed 700112 of the fault search, after protocol changes had altered its schedule.

**Symptom.** A survivor moved 802 times its limit.

**Cause.** Not traced. It may be a fault of the check, whose victims had exactly the required weight in this run.

**Fix.** Not attempted.

**Test.** `test_the_mass_kill_of_seed_700112_does_not_move_the_survivors`, expected to fail. The seed's other checks still run in the test before it.

**Cost.** None.
