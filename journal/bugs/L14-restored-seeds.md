# L14: restored public peers replaced the phones' model

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The seeds were restored while all phones were suspended. Every phone then took the backup's model.

**Cause.** A member took its coordinator's estimate whatever its age, and only public peers coordinate.

**Fix.** Each estimate is dated by the swarm round of its last mix, which a rollback resets. A coordinator copies a newer estimate before it admits its holder, and peers without weight copy from each other (`mixing/freshness.py`). A mix without weight or updates does not change that date. In a first version, a member of the restarted group still counted as synced, and became the owner of an old stripe.

**Test.** `tests/protocol/test_newest_estimate.py`.

**Cost.** Two appended messages, and one copy of the model. A phone that arrives after the others have published an update is L52.

**Open in 0.4 without trainers.** A language model's check restored three seeds of the phones' weight. Two had no witness and kept their old weight,
and the resumed phones took their model. The trained mass is destroyed then, so only a new update can keep the model. In a swarm with
a trainer, the seeds' rebase is that update. See `test_outdated_weight_does_not_replace_the_model_of_phones_whose_weight_is_destroyed`.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_outdated_seeds_do_not_replace_the_model_of_phones_whose_last_partner_is_destroyed` in `tests/protocol/test_newest_estimate.py`.
