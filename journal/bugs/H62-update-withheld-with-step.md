# H62: an update is withheld together with a heavy step

**Found by.** A language model's independent check of the fix for W62.

**Symptom.** A plain update stayed in doubt for as long as a partition lasted, although its group had enough weight.

**Cause.** Pending mass is one sum, and all of it is withheld.

**Fix.** Open. It needs the steps in a separate vector on disk. The fix for W62 stays, since a step that counts six times is worse than this wait.

**Test.** `test_an_update_is_not_withheld_with_a_heavy_step`, expected to fail.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_update_is_published_with_a_step_while_most_peers_are_offline` in `tests/protocol/test_lone_trainer.py`.
