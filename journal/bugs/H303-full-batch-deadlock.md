# H303: 14 awake trainers never published again

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Seven trainers had steps pending in some stripes, and seven in the others. No stripe had 8 offers, also after restarts.

**Cause.** A trainer saved no step until its last was in all stripes, and without blocks no step became stale.

**Fix.** If a peer offers nothing in one stripe, while another with a live owner has held its step for 6 rounds without any block, `Status.lent_update_index` releases the trainer. Its next step is offered in every stripe.
Each awake trainer therefore comes to offer in all stripes, and 8 fill every batch. The time counts from the save, so short runs get there too. It affects only speed.

**Test.** `test_trainers_whose_steps_lack_different_stripes_fill_a_batch` in `tests/training/test_step_privacy.py`.

**Rejected.** Filling the batch with zeros, or with noise that a later block cancels, reveals the sum of 7 steps. Only an eighth real step hides them, so the peer cannot end the deadlock for a caller that saves none.
Dropping the rest of the steps would leave them in some stripes.
