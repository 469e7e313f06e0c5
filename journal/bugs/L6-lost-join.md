# L6: a join whose every record is destroyed (open)

**Found by.** An earlier check by a language model. The docs state it as a limit.

**Symptom.** The weight is in neither the joined nor the departed total. The audit still balances, and the average is
unaffected.

**Cause.** Every disk that knew of the join is lost.

**Fix.** None is possible: the surviving disks are the same, bit for bit, as if the peer had never joined.

**Check.** A tester (a language model) found no gap: waiting for more copies of a join only raises the number of disks that must be destroyed.

**Test.** `test_a_join_whose_every_record_is_destroyed_counts_as_departed` in
`tests/protocol/test_audits.py` shows it.

**Cost.** None.
