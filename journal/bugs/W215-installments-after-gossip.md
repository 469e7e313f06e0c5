# W215: an update counted negatively after heavy, stale peers returned

**Found by.** The fault search: seeds 7000157, 7000587, 7000750 and 7001469.

**Symptom.** Current estimates had an update at up to -2.7 times its coefficient in the target.

**Cause.** A group gossips and splits while a stale member's difference goes up in installments. The rest of that difference then subtracts
a mean that the group has passed on. The owner waited for such mass to spread only if gossip had preceded it in the same round, and never
for a member's stale mass. It also took an agreement with its last partner as proof that the mass had spread, although only those two had it.

**Fix.** While a member has installments, and until its correction is summed, all late mass must spread before a publish.
An agreement with the last partner counts only if there is no other partner.

**Test.** `test_stale_peers_whose_group_splits_make_no_update_negative`, and the test after it. Random returns on slow links failed
with 9 of 100 seeds before, and with none of 200 after.

**Cost.** Those returns converge in 14 rounds instead of 13 on average.
