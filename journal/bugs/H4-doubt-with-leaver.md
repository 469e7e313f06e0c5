# H4: an update stayed in doubt after its owner had left

**Found by.** The fault search.

**Symptom.** `wait_for_estimate(mixed_after=)` timed out, although every estimate had the update.

**Cause.** A successor answered for a leaver only if it had received the departure notice.

**Fix.** It also answers if it has the leaver's first inbox. A member answers its own request only if it has the last
known inbox too, since the owner may have continued after an interrupted leave.

**Test.** `tests/protocol/test_doubt_release.py`:
`test_a_successor_that_missed_the_departure_notice_answers_for_the_owner`.

**Cost.** None.
