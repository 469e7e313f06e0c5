# H5: revocations did not cross a version split

**Found by.** An earlier review by a language model.

**Symptom.** Peers of two protocol versions exchanged no revocation list, so a revoked device stayed admitted on the other side.
In an upgrade from 0.2, the new side also stalled for 14 to 24 rounds, in a wait for weight that labelled shares have since removed.

**Cause.** A connection ends at a preamble of another version.

**Wrong guess.** That only a second implementation of the old protocol could reach a released peer. It takes two messages, since every
release from 0.3 on exchanges documents with a client that sends no Hello.

**Fix.** After a dial that another version refuses, a peer or seed dials again with that version's preamble, and sends and fetches
revocation lists (`network/revocation_exchange.py`). It does the same at once when its lists change. Lists are verified as usual.

| Rejected | Reason |
|---|---|
| Answering an inbound connection in its version | The old dialer would no longer report that its app needs an update, and would redial as after a failure. |
| Passing on settings and generations too | The other side may lack a setting, and could not download the model. |

**Limits.** Some upgraded peer must dial an old host, which it does through its seeds and saved contacts. A list given to the old side arrives with the next
recheck, which each upgraded peer makes every 32 rounds. Release 0.2 gets no list. Two releases of one version that differ in a required feature
would need the same exchange; no such pair exists.

**Test.** `test_a_revocation_crosses_a_version_split` and `test_revocations_cross_a_split_in_both_directions` in `tests/peer/test_protocol_versions.py`.
Peers and a dedicated seed of ab2b2f82, and peers of 1d0bd08, sent and received lists as real processes, and then refused the revoked devices.

**Cost.** A second TLS handshake for each refused dial.
