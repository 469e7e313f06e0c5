# L25: an old backup that was detected one run late created weight

**Found by.** A language model's independent check of the core under load.

**Symptom.** The copy rolled back but owed nothing: a weight of 6 of 5.

**Cause.** As for L13. The last restart had resumed no weight, since the copy had suspended.

**Fix.** That of L13.

**Test.** `tests/protocol/test_long_lineages.py`: `test_an_old_backup_that_is_detected_one_run_late_owes_its_weight`.

**Cost.** None beyond L13.

**Two more cases**, from the same check, had the same symptom.

| Case | Cause | Fix | Test in the same file |
|---|---|---|---|
| Both copies restart 10 times before they meet | Their lineages overlap only after the fork. | An observer sends its history whenever two lineages have no common entry, whichever seems to lose. | `test_of_two_copies_with_many_restarts_the_later_first_start_pays` |
| The fork is detected after 30 days | It was moved to the first incarnation whose accounts were not compacted. | The losing branch keeps its compacted total. | `test_a_fork_whose_accounts_have_expired_owes_what_it_resumed` |

A successor's liability for a leaver still ends after 30 days, which bounds its restart blobs.
