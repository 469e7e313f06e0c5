# W16: in pairs, rebases overshot

**Found by.** A language model's independent check of the local API.

**Symptom.** Seven returning phones moved an average of 10 to 13.4, through estimates of 30.

**Cause.** The rebase entered at once and the old mass by halves, and later phones rebased on the excess.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). The mass is rebased before it is deferred.

**Test.** `tests/training/test_rebase.py`.
