# W911: new peers diluted the plain updates of a sleeping, trained swarm (narrowed)

**Found by.** A tester (a language model), on real processes, with default settings and no fault. 0.5 has it too.

**Symptom.** Two peers trained, published a plain update and suspended. Two new ones joined through a dedicated seed, without `adopt`, and were current with their own model.
After the first two returned, the final update counted half.

**Cause.** The seed's statement that the swarm has trained held back only the first step block ([W283](W283-second-origin.md)). The newcomers still settled their joins, of which only the weight counts in a trained swarm.

**Fix.** An owner that awaits the trained model collects no joined model, and opens no account with its own. The joins stay with their authors, who adopt the average of the updates once they have it.

**Cost.** Until a trained member returns, such peers are not current, their plain updates wait as their steps did, and `suspend` times out, as for a single newcomer.

**Still open.** Without a dedicated seed, or before the fourth block of the branch, no newcomer knows of the training. Newcomers that reach only each other are then a side of a partition, with or without seeds ([W325](W325-join-without-seeds.md)).

A second tester showed a case with dedicated seeds, on real processes in 5 runs of 5: a newcomer lists a waiting one beside the seed, and the seed answers 2 s late. The update then counted 0.2 instead of 0.5 in most stripes.
Probably the newcomer settles the joins first, since waiting peers do not pass the seed's statement on. That is the fix left to try.

**Test.** `test_new_phones_do_not_dilute_the_plain_updates_of_a_sleeping_swarm` in `tests/protocol/test_seeds.py`.
