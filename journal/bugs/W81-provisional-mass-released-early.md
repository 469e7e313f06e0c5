# W81: provisional mass was released before its weight had returned

**Found by.** A language model's independent check of the fix for H10. The case of new peers was known from that fix.

**Symptom.** Two of three seeds returned, and the model jumped from 10 to 14.9. A heavy new peer moved it from 5 to 5.4.

**Cause.** All of the mass was released at half of the missing weight, or when new peers made up 90% of the group.

**Fix.** A group releases the fraction that has returned, which a new peer's own weight does not change. Pairs wait for 90%. A proportional release failed there, since a new peer's weight spreads like returning weight.

**Test.** `test_weight_that_returns_in_parts_magnifies_no_update`, `test_the_weight_of_new_peers_does_not_repeat_the_updates_that_they_adopted`.

**Cost.** Provisional weight lasts longer, and no peer rebases on a provisional estimate. Still open, with a test that is expected to fail: weight has no identity, so that of a new peer that suspends releases the mass too. A group that may have others beside it keeps the rule of 90%, since the returned weight may be in one of them.
