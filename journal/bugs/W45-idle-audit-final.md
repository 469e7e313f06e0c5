# W45: an audit of an idle swarm took a fresh kill as final

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `is_provisional` was false for a peer that was killed a second ago.

**Cause.** Silence counted from the last saved observation, which changes only when mass moves.

**Fix.** It counts from the last message. That time is in memory, so a peer claims no silence from before its own start.

**Test.** `tests/protocol/test_contact_silence.py`.

**Cost.** After a restart, an old departure that the peer knows of is provisional for one more `departure_timeout_s`.
