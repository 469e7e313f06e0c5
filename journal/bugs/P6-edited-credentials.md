# P6: deleting the signed settings lifted `max_update_norm`

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** With two lines deleted from its credentials, an offline peer saved an update of norm 2.8e6 under a limit of 10.

**Cause.** Unsigned credentials are valid, because release 0.1 wrote them. The data directory held only documents that came
from other peers.

**Fix.** The directory also keeps the credentials' documents. A new certificate names the settings version that it was issued
with, and the peer takes no update while it has an older one. A certificate from release 0.3 on an empty directory cannot be
told from one of 0.1 until it is renewed.

**Test.** `tests/peer/test_restored_authority.py`: `test_credentials_without_their_signed_settings_lift_no_limit`.

**Cost.** About 40 bytes in a certificate.
