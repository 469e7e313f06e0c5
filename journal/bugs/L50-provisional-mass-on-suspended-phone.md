# L50: a suspended phone kept other phones' updates

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** An idle phone suspended and was uninstalled. A confirmed update then counted 0.2 instead of 1.

**Cause.** Each member absorbs provisional mass for all updates, and only `leave` passed it on.

**Fix.** Open. An attempt passed the mass to a successor as provisional mass, and was undone. A light successor released it onto its own weight, which moved a model from 10 to 2,010, and W80's cancellation no longer matched the mass. The share must carry the weight that it waits for.

**Test.** `test_a_suspended_phone_keeps_no_updates_of_other_phones`, expected to fail. `test_suspends_to_light_new_seeds_do_not_move_the_estimate` covers the attempt's error.
