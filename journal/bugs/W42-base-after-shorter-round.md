# W42: an old base was accepted after the round was shortened

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A phone that was suspended during the change saved an update whose base was 159 rounds old.

**Cause.** Its absence was counted in rounds of the old period.

**Fix.** A shorter period counts from the peer's last mix. Since that mix may have been with another peer that
lacked the settings, `round_index` also catches up with the rounds in the `Hello` of the peer that has them.

**Test.** `tests/peer/test_changed_settings.py`, `tests/protocol/test_round_period.py`.

**Cost.** A running peer's `round_index` also jumps, by the age of its estimate in new rounds.
