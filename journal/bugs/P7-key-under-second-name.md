# P7: a revoked key was signed under a second name

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `enroll --request` accepted the key of a revoked device, if the authority had generated it.

**Cause.** Only requested keys were recorded.

**Fix.** Every certified key is recorded. Keys that earlier releases generated left no record, so they cannot be recognized.

**Test.** `tests/identity/test_enrollment.py`.

**Cost.** One more synced file for each enrollment.
