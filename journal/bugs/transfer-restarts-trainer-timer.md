# Each transfer of ownership revived a dead trainer

**Found by.** A reading of `TrainerTable.merge_pending`.

**Symptom.** A trainer that had vanished with an announced step counted as responsive for two more rounds and a timeout after each transfer. If transfers came more often than that, it stayed in the divisor
of every block, and never became stale.

**Cause.** The list for the next owner had each trainer's age, but not the time at which it counts as silent. The receiver started that timer again.

**Fix.** A row has the remaining time. The receiver limits it to the two rounds and the timeout in which a running trainer announces itself to a new owner.

**Test.** `test_transfers_restart_no_timer_of_a_silent_trainer`, in `tests/protocol/test_trainer_table.py`.
