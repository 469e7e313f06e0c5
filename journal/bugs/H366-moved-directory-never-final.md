# H366: updates never became final after a directory was moved by copying (fixed while all members can meet)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A stopped owner was copied to another file system, and its original deleted. Its own pending update, and one that a phone had sent to its account, were not final after 400 rounds.

**Cause.** A copy cannot see that its original is gone. So it abandoned its accounts and doubted its entries for good.

**Fix.** The copy of a cleanly stopped directory remembers the original's accounts, and its entries doubt an account that does not exist yet. Once it is connected to all members at once, all have its state, and
the original's accounts are unchanged, it takes those over and opens that account (`engine/moves.py`). One member must have the peer id that the copy knew, or old backups of a whole swarm would confirm each other.

At first the copy waited for those connections to arise by chance. With all members running, that happened at 12 members, and at 20 not within 100 rounds. It now links to all members, after 1, 2, 4 and so on rounds of each run,
and the update becomes final at 20 and 32 members too, public or behind NAT. With 20 real processes it took 4 rounds, and before was not final after 40.

The limit was first 32 members. Without any, a simulated update became final in 4 to 5 rounds at 33, 48 and 64 members, with all or only 3 to 4 of them public. At 100 members it was not final after 36 rounds, with 88 links,
probably because a peer with over 96 connections counts as crowded. The limit is now 64.

**Still open.** The updates count, but are not final, while a member is absent, from 65 members, where the copy does not try to link to all, and after the move of a killed peer.
An absent member may be running with the original, which must then go on without a quorum. The copy has the same disk and gets the same messages as after a move, so taking over would turn a delay into a fork.
A killed original may have gone on after the copy and have blocks that nobody has fetched, as `test_updates_that_were_retried_beside_a_clone_of_their_owner_count_once_on_its_return` shows.

| Rejected | Reason |
|---|---|
| Most of the weight, or a deadline | The original's side passes its own deadline, so a clone could lose final updates, which it could not before. |
| Meeting the members one after another | One that was met early can join the original's side later. A claim that the original obeys would close that, but two copies would then need to exclude each other too. This could lift the limit on size. |

**Check.** A tester (a language model) found that the argument holds for an absent member and a killed original, and that the limit on members has none: the claim in the last row is an untried fix.

**Test.** `tests/protocol/test_moved_directories.py`. The case of an absent member is expected to fail.

**Cost.** Until the move is decided, the copy opens up to 63 connections at those times, and drops one a round. An original that runs on with only peers that no member knows, or a partition in the very round of the takeover, can now fork the account, as a snapshot can. The first is no different from a move for the copy.
