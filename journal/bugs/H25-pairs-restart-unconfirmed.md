# H25: in pairs, `suspend` timed out just after a restart

**Found by.** A language model's independent check of the local API.

**Symptom.** The peer stayed frozen for three rounds, and the default timeout is two.

**Cause.** A restart is checked by recent partners, and only groups recorded any.

**Fix.** An exchange records its partner, and the last eight check the next restart. In both modes, partners that are
known to have left no longer count towards the majority. A peer whose majority is absent still waits three rounds.

**Test.** `tests/protocol/test_restarts.py`:
`test_a_peer_suspends_within_two_rounds_of_resuming_and_then_leaves_no_blobs`.

**Cost.** One record for each new partner, of which the first is synced, and up to eight dials at a restart.
