# W44: an audit reported a mismatch after suspends

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The running peers held 100 more weight than was known to have joined.

**Cause.** A peer kept only the join of the peer that gave it weight. That weight could stem from joins that only
suspended peers knew.

**Fix.** A suspending peer sends its join records to the peers that it passes weight to, or else to one neighbor. The
check is unchanged. A peer that holds more weight than its known joins explain also asks a neighbor for its joins, once a round.

**What remains.** If every holder of a join stops before that, or the weight is spread too thinly for any peer to notice, the audit needs
one of their directories. Without it the weight cannot be told from the surplus of a copied disk, and the mismatch names both causes.
Sending every join with every share would cost each phone the joins of the whole fleet.

**Dropped attempt.** A public peer with at most eight joins sent each new peer those of unconnected peers. That passed the failing test with one earlier phone, but not with nine.
Its messages also changed seed 6 of the fault search into a failing run: a wait returned without an update, after its owner, which had taken the phone's weight, was uninstalled. That resembles W2, and was not traced further.

**Test.** `tests/protocol/test_join_copies.py` and `test_absent_peers.py`.

**Cost.** The message `JoinCopies`. A public peer sends all its joins, and a phone those of its present run plus 256.
Peers keep more joins, at most one for each peer that ever joined.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_audit_reports_no_mismatch_if_a_peer_stops_as_soon_as_it_has_passed_the_average_on` in `tests/protocol/test_audits.py`.
