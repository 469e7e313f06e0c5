# W325: a peer that started without seeds diluted a trained swarm's plain updates (partly fixed)

**Found by.** The design of steps listed it as a limit.

**Symptom.** A host of weight 3 started without seeds, and was then reached by a trained swarm of weight 3. An earlier plain update fell to half of its size.

**Cause.** The host had settled its own join. Once a swarm has trained, only the weight of a joined model counts. A newcomer with seeds first replaces its model by the average of the updates, but this entry was already final.

**Fix.** A peer knows whether any other [may have its join](W324-joins-across-a-generation.md). If its very first report is of a trained swarm, no other peer has its accounts yet. It drops them, and joins again like a newcomer.

It then adds its plain updates again, as one entry with the labels that they had, so that they count once if a backup publishes them too. Their receipts are not final until that entry is.
The first attempt left that entry unsealed. A restored snapshot then saw its labels in the swarm, took a new id, and added the updates twice.

**Updates in several runs.** An entry has one range of labels, and the accounts have only the sum of all runs' updates. The peer now adds one entry for each run: the last has that sum, and the others have zeros.
On real processes, after three runs alone, an earlier update of 0.5 fell to 0.333 before, and now stays.

A simulation also started a backup from after the first of two runs: as a copy or a snapshot, and before the original, after it, with it, or across a partition. All 8 cases were diluted before. Each now ends as with a single run: 5 are right,
the 2 in which the backup is first are still diluted, and a snapshot that joins in the same round counts its update twice, which is the open case of [W700](W700-backup-of-a-lone-peer-joins-first.md).

A tester (a language model) found that a plain copy has that double count too. On real processes it showed in 5 of 6 runs in which the swarm was paused until both had started, and in none of 5 without the pause.
Before this fix, that case was only diluted, while a single run already counted twice. In a simulation, a snapshot that saves another update across a partition also counts twice now.
The fix stays: it removes the dilution in every such start without a backup, and the double count also needs an earlier backup that joins before either disk has heard of the other.

**Still open.** A peer that has saved a step while alone, or that first meets an untrained peer, is a side of a partition: its join is final, and other disks may have it.
Adding the missing mass afterwards is the compensation that [W324](W324-joins-across-a-generation.md) removed. Its size depends on which updates preceded the join, which no account records.

**Why no rule is right in all of those.** In one execution, the peer starts after the swarm's first step. In another, it starts before the swarm's update, and is cut off. Both disks and all messages are the same, except for wall clocks.
In the first, it is a new peer, which must not move the model. In the second, it is a member whose join was final before the update, which must then be divided by its weight too.
The fix above chooses the first answer where it can take the join back unseen. Where another disk may have the join, the second is the only one that keeps a final entry unchanged.

**Test.** `test_a_peer_that_has_started_without_seeds_does_not_dilute_a_trained_swarm` in `tests/engine/test_generation_joins.py`.
`test_the_updates_of_a_peer_without_seeds_count_once_if_its_backup_joins_the_trained_swarm_too` has the first attempt's failure.

**Cost.** Such a peer reconnects once.

**Check.** A tester (a language model) found by reasoning that the argument holds once the peer has met another. The same tester found that it did not hold for updates in several runs, which led to their fix.
