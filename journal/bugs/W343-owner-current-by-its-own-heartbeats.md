# W343: a reconnected owner called an old estimate current

**Found by.** An independent tester (a language model), on real peers.

**Symptom.** An owner that was cut off for 61 rounds returned its old estimate from `wait_for_estimate`, with a new `round_index`, and accepted it as a base.

**Cause.** Each of its own heartbeats dated its replica to the present. Only the lack of a connection kept it from being current, and that ended before its download began.

**Fix.** `replication/recency.py` dates a replica only by what other peers have reported. An owner's heartbeats count for two rounds after a report whose version it has reached,
in which time no neighbor replaces it. A peer that meets a neighbor with another owner, and lacks any of its blocks, is not current until it has them, and makes nobody else current.

**Rejected.** "Not current while any neighbor is ahead" would be true of a slow peer at nearly all times. Dating an owner by the reports alone would let its `round_index` lag by two rounds.

**A related error.** An idle peer saved its clock once in 360 rounds, so after a crash it seemed stale and refused its own estimate as a base. It now saves it four times in K rounds,
without a sync. The estimate can still seem that much older, never newer. No rule removes that without a write in every round, which conflicts with the promise that an idle peer writes almost nothing: a crash just after a save and one just before
the next leave the same disk, and only the second has mixed in between. A power failure also loses the saves that have not reached the disk. A wall clock that has gone back leaves the downtime unknown in the same way.

**Check.** A tester (a language model) found no gap in the argument for the related error, which concerns only a peer that has yet to reach another.

**Test.** `tests/protocol/test_recency.py`.

**Cost.** A peer at the boundary of a healing partition is not current for one download. An idle peer appends one record in 100 s by default.

**Expected failure.** `test_an_idle_peer_has_the_age_of_its_estimate_after_a_crash` in `tests/protocol/test_known_issues.py`.
