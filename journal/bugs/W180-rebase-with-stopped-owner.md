# W180: a wait returned without an update that a stopped owner held as a rebase

**Found by.** A language model's independent check under load. Release 0.3 has it too.

**Symptom.** Two peers published an update in a partition. After the heal an owner was killed, and waits returned none of the update for 30 rounds.

**Cause.** The difference that their rebase left was the update's only copy. An owner change put only unpublished updates in doubt.

**Fix.** The upload of that difference saves a doubt about all earlier updates, which its publish ends. After an owner change or a restart, it is a doubt with
that owner like any other. Likewise, a refunded compensation puts them in doubt with the last owner, if the peer has lost its group.

An independent check found two permanent doubts in the first version, which are fixed: pairs took the saved doubt's holder for an absent peer, and a refund
named an idle owner that had been uninstalled from the peer's own group.

**Test.** `test_an_update_is_in_doubt_while_a_stopped_owner_holds_the_rebase_that_has_it`, and seed 0 of `test_every_update_of_a_rollout_reaches_the_average_and_the_split_ends`.

**Cost.** `in_doubt_update_count` includes all earlier updates for about a round after a rebase. They stay in doubt if that owner is lost and not recovered,
since the peer cannot tell which of them its new group had.
