# L50: a suspended phone kept other phones' updates

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** An idle phone suspended and was uninstalled. A confirmed update then counted 0.2 instead of 1.

**Cause.** Each member absorbs provisional mass for all updates, and only `leave` passed it on.

**Fix.** `suspend` and `leave` commit the mass to a successor with a `ProvisionalAccount`, which lists the peers whose weight it is for. The successor keeps it as provisional mass, and counts their weight as missing.

Two attempts failed. The first passed the mass alone: a light successor released it onto its own weight, which moved a model from 10 to 2,010. The second made provisional weight negligible, and kept each update's mass with the peer that saved it. One peer's updates grow without bound if its data differs from the others', so its absence would move the model by any amount. With steps scaled to the negligible weight instead, returning weight erased all training since the outage.

**Test.** `test_a_suspended_phone_keeps_no_updates_of_other_phones`, `test_suspends_to_light_new_seeds_do_not_move_the_estimate`, `tests/simulation/provisional_search.py`.

**Cost.** A defaulted field in each `MassShare`. Such a suspend sends one float64 model, and the last connected phone's times out. A successor without a trainer may save a rebase receipt. An uninstall without a handover is L65.
