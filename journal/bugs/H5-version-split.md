# H5: revocations do not cross a version split, and the new side can stall (open)

**Found by.** An earlier review by a language model.

**Symptom.** Peers of two protocol versions exchange no revocation list. In an upgrade from 0.2, the new side stalled
for 14 to 24 rounds.

**Cause.** A connection ends at a preamble of another version. The stall is the wait of a group that lacks weight, since
suspended phones left theirs on the old side.

**Fix.** None. Released peers close the connection before they read a frame, so only a second implementation of their
protocol could reach them. Publishing during the wait would break Same model. Release 0.3 has the present protocol
version, so an upgrade from it has no split. During a split, give the list to one peer on each side.

**Test.** `test_a_revocation_crosses_a_version_split` in `tests/peer/test_protocol_versions.py` shows the first part.

**Cost.** None.
