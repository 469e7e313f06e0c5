# W700: a lone peer's update counted twice if its backup had joined first (mostly fixed)

**Found by.** An independent tester (a language model), on real processes. The fix of [W325](W325-join-without-seeds.md) caused it.

**Symptom.** A peer without seeds saved three plain updates in one run, and its directory was copied after the first. The copy reached a trained swarm, and then the original did. The first update counted twice, with a final receipt.

**Cause.** The original dropped its accounts, and added all its updates again as one entry. The swarm had a part of that entry's labels, which is the sign of a restored disk. So the peer took a new id, and sent the whole entry under new labels.

**Fix.** A first report says whether its sender's accounts have an update of the receiver. A lone peer with several updates then keeps its accounts, which replace the copy's.

**Rejected.** The sender's map of joins as that sign. The lone peer's own join can arrive before the first report, so peers without a copy diluted the swarm again.

**Still open.** The original's first contact lacks the copy's update, because the two join within about a round of each other, or on two sides of a partition. The original then has the same disk, and gets the same messages, as a peer that was never copied.
That peer must drop its accounts and send its updates again, or it [dilutes the swarm](W325-join-without-seeds.md) in plain use. It has only their sum, so once the copy's first update is final elsewhere, it can only repeat that one or lose the others.
This is the form of [L3](L3-copied-disks.md) in which a snapshot publishes the first updates of a longer entry.

**Check.** A tester (a language model) found that the argument holds on a bounded disk; keeping a lone peer's first few updates apart would only narrow it.

**Test.** `test_the_updates_of_a_peer_without_seeds_count_once_if_an_earlier_backup_has_joined_first` in `tests/engine/test_generation_joins.py`.
The open case is `test_the_updates_of_two_runs_without_seeds_count_once_if_a_backup_joins_in_the_same_round`, which is expected to fail.

**Cost.** One field in each report, and one search of each stripe's manifest for a first report or a probe.
