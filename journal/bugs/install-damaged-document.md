# `install` accepted a damaged document

**Found by.** A language model's independent check of the operator's tools, as a lead.

**Symptom.** A certificate file with a damaged revocation list or settings replaced working credentials.

**Cause.** Only the certificate was verified. The peer verifies the documents when it opens.

**Fix.** `install` verifies both before it writes.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** None.
