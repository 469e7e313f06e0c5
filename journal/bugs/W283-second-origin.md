# W283: new phones trained their own model into that of a sleeping swarm (partly fixed)

**Found by.** A language model's independent check on real processes.

**Symptom.** Three phones trained to 10 and suspended. Two new ones joined with a model of -50 through the seeds, and saved steps. After the others woke, all held -19.9.

**Cause.** The new phones opened a first branch from their own model. Branches merge by step weight, whether or not they have one origin.

**Options.** Keeping only the heavier of two origins would erase a side's training after a partition at the start, and would let heavy newcomers erase all of it.

**Fix.** A seed saves that the swarm has trained. An owner that hears so opens no first branch, and the steps wait for the swarm's model.

**Still open.** If every seed has been emptied, or the only public peer, no running host knows of the training. The new model then counts by its share of all step weight.

**Test.** `test_new_phones_do_not_train_their_own_model_into_that_of_a_sleeping_swarm`.
