# W911: new peers diluted the plain updates of a sleeping, trained swarm (narrowed)

**Found by.** A tester (a language model), on real processes, with default settings and no fault. 0.5 has it too.

**Symptom.** Two peers trained, published a plain update and suspended. Two new ones joined through a dedicated seed, without `adopt`, and were current with their own model.
After the first two returned, the final update counted half.

**Cause.** The seed's statement that the swarm has trained held back only the first step block ([W283](W283-second-origin.md)). The newcomers still settled their joins, of which only the weight counts in a trained swarm.

**Fix.** An owner that awaits the trained model collects no joined model, and opens no account with its own. The joins stay with their authors, who adopt the average of the updates once they have it.

**Cost.** Until a trained member returns, such peers are not current, their plain updates wait as their steps did, and `suspend` times out, as for a single newcomer.

**Still open.** Without a dedicated seed, or before the fourth block of the branch, no newcomer knows of the training. Newcomers that reach only each other are then a side of a partition, with or without seeds ([W325](W325-join-without-seeds.md)).

**Before a seed answers.** A second tester showed a case with dedicated seeds, on real processes in 5 runs of 5: a newcomer lists a waiting one beside the seed, and the seed answers 2 s late. It settled the joins first, and the update counted 0.2 instead of 0.5 in most stripes.
Every report now has the seeds' statement (`Profile.seed_statement`, one byte). A peer that no seed has answered in this run saves that of its neighbors, and passes it on. One that a neighbor has from a seed in this run overrides a saved one,
so that emptying the seeds also ends the wait of a peer that lists none of them. Such a peer otherwise waits as long as any other newcomer. The same case then passed on real processes in 4 runs of 4, and emptying the seeds still ended the wait.

**Test.** `test_new_phones_do_not_dilute_the_plain_updates_of_a_sleeping_swarm` and `test_new_phones_pass_on_and_save_the_statement_of_the_seeds` in `tests/protocol/test_seeds.py`.

**Expected failure.** `test_new_phones_that_reach_only_each_other_dilute_no_update_of_a_sleeping_swarm` in `tests/protocol/test_known_issues.py`.
