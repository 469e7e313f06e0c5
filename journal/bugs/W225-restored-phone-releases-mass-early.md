# W225: the provisional mass of a once-restored phone was released early

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** Half of the weight returned, and the estimate was 18.9 for 10. After such a phone's suspend to light seeds, it was 451.

**Cause.** The fix for H75 counted a rolled-back disk's joined weight as zero for good, although it keeps mass for that weight.

**Fix.** The disk saves its former peer id, and its weight is missing under that id. So it counts once, with or without another copy.

**Test.** `test_half_of_the_weight_does_not_release_all_mass_of_a_restored_phone`, `test_the_suspend_of_a_restored_phone_does_not_move_the_estimate_of_light_seeds`.

**Cost.** Defaulted fields in `Ledger`, `Member` and `DistanceReport`. If the restore has destroyed weight, the mass for that part waits until `departure_timeout_s`, or for longer while that phone is suspended.
