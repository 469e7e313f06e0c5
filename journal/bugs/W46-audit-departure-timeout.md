# W46: `audit` ignored a configured `departure_timeout_s`

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A peer that was down for 6 s counted as finally departed under a timeout of an hour.

**Cause.** The auditor used the settings in its credentials.

**Fix.** It asks each peer for newer signed settings, as it does for the revocation list.

**Test.** `tests/peer/test_changed_settings.py`.

**Cost.** None.
