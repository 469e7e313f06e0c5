# P8: a list did not spread from a peer that it revoked

**Found by.** A language model's independent check of the fix for H44.

**Symptom.** `pushsum revoke a stolen --socket a.sock` reported success, and `stolen` could still export the model 40 rounds
later. Release 0.3 spread the list.

**Cause.** A revoked peer stopped its handshakes at once, also if no other peer had the list.

**Fix.** A peer that the operator's own list revokes first delivers it in eight handshakes with unrevoked peers. A peer that
is already revoked or expired refuses the operator's new documents, which it could not pass on.

**Test.** `tests/peer/test_revocation_limits.py`.

**Cost.** Eight more copies of the list.
