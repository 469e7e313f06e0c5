# A transfer of ownership let late steps shorten two blocks in a row

**Found by.** `tests/protocol/test_late_steps.py`, once a change to failovers had moved a transfer into its rounds.

**Symptom.** Two successive blocks had the divisor of a much larger, earlier cohort, although [H480](H480-late-steps-shorten-blocks.md) allows one in six.

**Cause.** The time of the last collection of late steps belonged to the term, so each successor collected them at once.

**Fix.** `OwnershipRequest` has the age of that collection. After a failover, the first one is still immediate.

**Test.** `test_the_interval_of_late_steps_outlasts_a_transfer` in `tests/protocol/test_planned_transfers.py`.
