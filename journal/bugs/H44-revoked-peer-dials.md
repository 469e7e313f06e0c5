# H44: a revoked peer kept dialing, and a full list blocked revocations

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** One revoked phone cost its seed 203 kB a round. From about 30,000 entries, `revoke` failed.

**Cause.** Both ends sent the whole list in each handshake, and nothing stopped the dials. A document has at most 1 MiB.

**Fix.** A peer that knows of its revocation neither dials nor accepts. Lists add up on peers, so the authority keeps a
full one as `revocations-NUMBER.crl` and starts another.

**Test.** `tests/peer/test_revocation_limits.py`.

**Cost.** Credentials carry only the newest list, and peers fetch the others at their first connection. Peers of release
0.3 keep only the newest, and still dial when revoked.
