# H75: provisional mass waited for a restored phone's weight twice

**Found by.** A test of the fix for L50.

**Symptom.** A weightless phone suspended, and was restored from a backup. All weight returned, but the swarm stayed at 3.4 for 4.

**Cause.** The phone counted as missing weight under its old id, and again under the id that its rollback gave it. Its rollback also left its provisional mass apart from the debt that cancels it.

**Fix.** A member reports that it is written off, and its joined weight is then not missing. A rollback releases the provisional mass.

**Test.** `test_the_rollback_of_a_restored_phone_does_not_move_the_provisional_estimate`.

**Cost.** A defaulted field in each `Member`.
