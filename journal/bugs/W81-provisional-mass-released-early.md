# W81: provisional mass was released before its weight had returned

**Found by.** A language model's independent check of the fix for H10. The case of new peers was known from that fix.

**Symptom.** Two of three seeds returned, and the model jumped from 10 to 14.9. A heavy new peer moved it from 5 to 5.4.

**Cause.** All of the mass was released at half of the missing weight, or when new peers made up 90% of the group.

**Fix.** Partly fixed. A group releases mass only as its held weight rises and its missing weight falls together (`mixing/member/weight_return.py`). A peer that suspends or leaves stays part of the missing weight, so a new peer's weight releases nothing. Pairs wait for 90% of the missing weight, which they measure by evening out their weights to 0.1%. A proportional release failed there, since a new peer's weight spreads like returning weight.

**Test.** `test_weight_that_returns_in_parts_magnifies_no_update`, `test_the_weight_of_new_peers_does_not_repeat_the_updates_that_they_adopted`, `test_the_weight_of_a_suspended_new_peer_does_not_repeat_the_updates_that_it_adopted`.

**Cost.** Provisional weight lasts longer, and no peer rebases on a provisional estimate. If the weight never returns, mass that no trainer has saved stays on a disk for good. Still open: new peers with 90% of the weight release the mass in a swarm of several groups, or of over 32 peers in pairs. No peer knows the whole swarm's weight there, and the returned weight may be anywhere. Inherited mass that a timeout has released can count up to twice until the rest of the weight returns. `test_new_peers_release_no_mass_in_a_swarm_of_several_groups` is expected to fail.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_weight_of_a_new_peer_does_not_repeat_the_updates_that_it_adopted` in `tests/protocol/test_returning_peers.py`.
