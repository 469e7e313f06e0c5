# W325: a peer that started without seeds diluted a trained swarm's plain updates (partly fixed)

**Found by.** The design of steps listed it as a limit.

**Symptom.** A host of weight 3 started without seeds, and was then reached by a trained swarm of weight 3. An earlier plain update fell to half of its size.

**Cause.** The host had settled its own join. Once a swarm has trained, only the weight of a joined model counts. A newcomer with seeds first replaces its model by the average of the updates, but this entry was already final.

**Fix.** A peer knows whether any other [may have its join](W324-joins-across-a-generation.md). If its very first report is of a trained swarm, no other peer has its accounts yet. It drops them, and joins again like a newcomer.

It then adds its plain updates again, as one entry with the labels that they had, so that they count once if a backup publishes them too. Their receipts are not final until that entry is.
The first attempt left that entry unsealed. A restored snapshot then saw its labels in the swarm, took a new id, and added the updates twice.

**Still open.** An entry has one range of labels, and the accounts have only the sum of all runs' updates. So a peer that has saved updates in several runs while alone, or a step, or that first meets an untrained peer, is a side of a partition: its join is final, and other disks may have it.
Adding the missing mass afterwards is the compensation that [W324](W324-joins-across-a-generation.md) removed. Its size depends on which updates preceded the join, which no account records.

**Why no rule is right in all of those.** In one execution, the peer starts after the swarm's first step. In another, it starts before the swarm's update, and is cut off. Both disks and all messages are the same, except for wall clocks.
In the first, it is a new peer, which must not move the model. In the second, it is a member whose join was final before the update, which must then be divided by its weight too.
The fix above chooses the first answer where it can take the join back unseen. Where another disk may have the join, the second is the only one that keeps a final entry unchanged.

**Test.** `test_a_peer_that_has_started_without_seeds_does_not_dilute_a_trained_swarm` in `tests/engine/test_generation_joins.py`. Its cases with updates in two runs are expected to fail.
`test_the_updates_of_a_peer_without_seeds_count_once_if_its_backup_joins_the_trained_swarm_too` has the first attempt's failure.

**Cost.** Such a peer reconnects once.

**Check.** A tester (a language model) found by reasoning that the argument holds once the peer has met another, but not for one that has saved updates in several runs alone, whose join it could still take back unseen if it kept one entry for each run (untried).
