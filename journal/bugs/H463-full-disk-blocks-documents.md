# H463: a seed with a full disk refused every peer that had a new document

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After `revoke`, relayed phones stopped averaging, and the seed admitted the revoked device.

**Cause.** OpenSSL reads a CRL only from a path, and the temporary file could not be written. The sender was then refused as for a forgery.

**Fix.** If no file can be written, OpenSSL reads the document from a pipe. A document that applies but is not yet saved is logged, and keeps its connection.
An anonymous memory file was rejected, since a limit on file sizes applies to it too.

**Limit.** A seed that restarts before the save has succeeded lacks the list until a peer connects.

**Test.** `test_a_seed_with_a_full_disk_applies_a_revocation_and_keeps_its_connections` and `test_documents_are_verified_on_a_full_disk`.

**Cost.** None.
