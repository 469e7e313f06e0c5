# L52: one update of old weightless phones replaces a newer model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** Two phones at 1.0 resumed first and published a step. Four at 10.0 then took their model.

**Cause.** Weightless estimates are ordered by their last mix, and a provisional update renews that time.

**Fix.** Open, and not attempted. Ordering them by training distance may fix it.

**Test.** `test_one_update_of_old_weightless_phones_does_not_replace_a_newer_model`, expected to fail.

**Cost.** None.
