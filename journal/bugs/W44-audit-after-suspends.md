# W44: an audit reported a mismatch after suspends

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The running peers held 100 more weight than was known to have joined.

**Cause.** A peer kept only the join of the peer that gave it weight. That weight could stem from joins that only
suspended peers knew.

**Fix.** A suspending peer sends its join records to the peers that it passes weight to, or else to one neighbor. The
check is unchanged. If every holder of a join is closed or killed instead, the audit still needs one of their
directories: without it the weight cannot be told from the surplus of a copied disk.

**Test.** `tests/protocol/test_join_copies.py`.

**Cost.** The message `JoinCopies`. A public peer sends all its joins, and a phone those of its present run plus 256.
Peers keep more joins, at most one for each peer that ever joined.
