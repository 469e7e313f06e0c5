# P4: a sealed upload without its prefix skipped the HMAC

**Found.** By reading the code, when the tag was added.

**Symptom.** A successor decrypted such an upload as one of release 0.2, and only the vector decoder could refuse it.

**Cause.** The unauthenticated data chose its own format, because uploads that 0.2 sealed must still settle.

**Fix.** The owner says with the key whether a tag is required. It is for every inbox created after release 0.3, which the range of
the inbox's key shows. No member of release 0.2 can have uploaded to such an inbox.

**Test.** `tests/protocol/test_sealed_upload_tags.py`.

**Not fixed.** A modified enrolled peer can still unmask members, move the average or aim a few dials. Defenses against it would be features.
