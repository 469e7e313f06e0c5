# H25: in pairs, `suspend` timed out just after a restart

**Found by.** A language model's independent check of the local API.

**Symptom.** The peer stayed frozen for three rounds, and the default timeout is two.

**Cause.** A restart is checked by recent partners, and only groups recorded any.

**Fix.** An exchange records its partner, and the last eight check the next restart. In both modes, partners that are
known to have left no longer count towards the majority. A `suspend` or `leave` ends the wait once one partner has
replied, and each other has replied or failed on every route. With two of three partners powered off, and no unpublished update,
a `suspend` then took 1.1 to 1.6 rounds in eight simulated runs.

**Test.** `tests/protocol/test_restarts.py`:
`test_a_peer_suspends_within_two_rounds_of_resuming_and_then_leaves_only_a_resumed_estimate` and
`test_a_peer_whose_last_partners_are_mostly_absent_suspends_within_two_rounds`.

**Cost.** One record for each new partner, of which the first is synced, and up to eight dials at a restart.
An old disk that is suspended at once can act without a partner that would have returned within the three rounds. It is then rolled back later.
