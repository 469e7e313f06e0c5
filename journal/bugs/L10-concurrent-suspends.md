# L10: peers that suspended together left the others with a wrong average

**Found by.** A language model's independent check of the ledger.

**Symptom.** Six of eight peers suspended within 0.3 s, with no fault. The other two stayed current at an error of 1e-2 or more.

**Cause.** An owner with an old configuration returned a part of its sum to a member that had given up its weight. That member
had either exited, or had withdrawn and credited the share to pending mass that it never uploaded.

**Fix.** The confirmation of [L11](L11-suspend-during-pause.md): an owner that still counts the peer's weight does not confirm.
Mass that arrives after the withdrawal makes the peer mix again, as late weight does. In pairs, a peer without weight now hands
over such mass too.

**Test.** `test_mass_that_is_returned_after_the_withdrawal_reaches_the_average`. The reproduction passes its 40 trials.

**Cost.** A suspend that receives late mass rejoins a group first.
