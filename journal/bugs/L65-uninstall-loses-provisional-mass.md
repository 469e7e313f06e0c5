# L65: an uninstall without a handover loses provisional mass

**Found by.** A review of the fix for L50.

**Symptom.** One of three weightless phones was uninstalled while it ran. When the weight returned, a published update counted two thirds.

**Cause.** The mass that the absent weight has yet to receive is on the phones' disks. The lost phone's weight is not, so it returns without its part.

**Fix.** Open. Keeping the mass with the peer that saved it was tried (L50), and loses more. The survivors could create the lost part again, but cannot tell an uninstall from a stop, after which it would count twice. A negative share to the absent phone would cancel that, as for a lost owner. But its part depends on when it resumed and on what it has inherited, so each member would have to keep one float64 model for each other member. That was not built.

**Test.** `test_a_phone_that_is_uninstalled_without_a_handover_takes_no_updates_of_other_phones`, expected to fail.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_life_cycle_of_phones_does_not_move_the_estimate` in `tests/protocol/test_returning_peers.py`.
