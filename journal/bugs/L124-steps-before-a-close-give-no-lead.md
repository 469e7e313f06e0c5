# L124: steps that were published after a restart gave no lead

**Found by.** A language model's independent check of the clients. Release 0.3 did not have it.

**Symptom.** Phones saved one step in each run, and closed without waiting. A killed phone then returned without a rebase, and took back a third of that training.

**Cause.** Only the run that had saved an update counted it, and only within K rounds ([W14](W14-rebase-repeats-update.md)).

**Fix.** A peer saves the norm of its uncounted updates, and later adds it to a distance of late updates. That gives a lead over peers that had stopped before the last of them was saved.

**Test.** `test_a_phone_rebases_on_steps_whose_runs_ended_before_their_publish`.

**Cost.** Two defaulted fields on disk and in each distance report. A step whose peer never runs again still counts in no lead.
