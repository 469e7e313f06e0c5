# H155: a group moved weight without end to pay a debt

**Found by.** The fault search: seed 7001035.

**Symptom.** After a rollback, the members exchanged a few units of weight many times a round. None could upload, so a `leave` timed out.

**Cause.** The coordinator paid only from its surplus, which is its proportional part of the debt. The debt shrank geometrically, until
rounding sent that surplus to another member.

**Fix.** The coordinator pays a debt first, from all the weight that it holds.

**Test.** `test_a_debt_is_paid_in_few_shares_if_no_member_has_a_surplus`.

**Cost.** The coordinator can be left with less weight than the other members.
