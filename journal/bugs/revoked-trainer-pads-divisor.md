# A revoked trainer's step weight padded the divisor

**Found by.** `examples/launch/launch.py`.

**Symptom.** One of 3 phones reported 1,000 times its example count, and was revoked. After the rollback, a night of the
other two moved the held-out loss from 3.2630 to 3.2585. The first night had halved it.

**Cause.** A cohort below `min_cohort_count` is padded with absent trainers of the mean step weight in the map of joins.
Only a leave removed a join from that mean. A revocation and a new generation did not.

**Fix.** A peer marks a join whose name is revoked as left, when it installs a list and when it merges a join. A directory
that returns under another name undoes that, as after an unfinished leave. A join that no neighbor has named is not marked. The same night now moves the loss from 3.29 to 2.24.

**Test.** `tests/peer/test_revoked_trainer.py`.
