# Reading a running scenario's history could fail

**Found by.** CI, in `test_an_interrupted_leave_is_not_a_failure_of_the_peer`, which polls the history.

**Symptom.** `read_history` raised `InvalidInputError` for a line that began in the middle of a record.

**Cause.** It skipped a line without its end, and read on. The writer had meanwhile appended the rest, which then came as a line of its own.

**Fix.** It stops at the first incomplete line.

**Test.** `test_reading_stops_at_a_record_that_is_being_appended` in `tests/testing/test_checker.py`.
