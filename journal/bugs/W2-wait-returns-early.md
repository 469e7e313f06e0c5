# W2: a wait returned early after faults

**Found.** By a language model's independent checks under load.

**Symptom.** 17 of 9,333 waits returned without a stripe of their update. After a mass restart, `mixed_update_index` covered updates that the estimate lacked. A wait also returned for an update that a rollback had written off.

**Cause.** A doubt ended at the first publish after the former owner had passed its sum on, while most of that sum was pending on other members or held by other groups. After a rebase, a wait needed only the member's own part back, and `mixed_update_index` nothing. After a rollback, the upload of whatever was left counted as that of the removed update.

**Fix.** An owner marks a publish as complete if nothing held up its gossip, which waits for pending corrections and for sums in transit, and if it has compared its mean with another group's or knows none. Only such a publish ends a doubt, or confirms earlier updates after a rebase or a restart. Each start saves which updates it has yet to upload. A rollback marks those as written off, and a wait for one raises.

The oracle now checks every published update against each estimate that is served, also on copied disks. It requires a tenth of the final coefficient, where any past nonzero value used to pass.

A rollback also writes off the updates in the peer's own sum, since the original may have died before that publish. A publish is not complete while a member's stale mass enters in installments or by halves: a doubt had ended with half of the sum still deferred. Nor is it while the only other group declines to gossip: a decline removed that partner, so the owner took its group for the whole swarm (seed 4000029). Nor is it once gossip has given up waiting for a correction (seed 36).

An owner of another group that stopped with its gossiped sum diluted the update, to 0.03 in one run. Its gossip partner now reports that, if their unconfirmed exchange was for an eighth of the connected weight. Its members' earlier updates then wait until that sum has returned or been recovered. Without the threshold, every group of a large swarm would always have such a partner.

**Open in 0.4.**

- The weight that has mixed an update is absent, and new peers have joined (seeds 3000081, 4000180, 4000310). The connected peers' average then lacks the update, and Convergence requires that average. Shares are anonymous sums, so the peer cannot read its coefficient, and a resumed phone sees the same as after any other rebase. The oracle exempts this only for a marker that has been served.
- A restored owner answers for a sum that it has lost. Seed 4100017 appears to be this.
- A correction for under an eighth of the group's weight does not make a publish incomplete, and only the direct partners of a stopped owner report it.

**Test.** `tests/protocol/test_published_after_faults.py`, and the last two tests of `test_absent_peers.py`, of which the second is expected to fail.

**Cost.** One field of `StripeStatus`. After an owner's failure in a swarm of two to four groups, a wait for an earlier update takes up to about 34 rounds. After a fault, a wait for an earlier update also takes the rounds in which gossip waits. A wait raises for a written-off update that the other copy did upload, since no peer can tell.

**Later cases.** These seeds are those of 1945c5c, and of `benchmarks/dominant_peer.py` at 5231f5a.

- 4200110: a new owner had no partner yet, and took its group for the whole swarm. Any other group that a shuffle shows now makes its publish incomplete.
- Dominant 13 and 24: the update was in another group's installments, or with its stopped owner. Gossip now spreads that weight, and an eighth of the swarm's makes every publish incomplete.
- Most of a publish was still addressed to a cut-off member when gossip spread the rest. That is now a dilution.
- 4200082 (open): the first open case above. A weightless peer was grouped with a stale one that lacked its update. Seed 5300125 later showed it with a new peer.
- 4200137 and dominant 48 (open): a group gave its update to one that was over 100 times heavier, and then took the mean of a third, with 2% of the final coefficient.
- Dominant 22 and 54 at 9198395 (open; 2 of 43 runs, against 6 of about 42 before): the update was in a returning peer's deferred share, or the peer had
  changed groups before its first one had gossiped.
- A language model's check showed the first open case with no join: two seeds were down in turn while the phone was suspended. It has an expected failure
  in `test_absent_peers.py`. Of 1,475 seeds from 7000000 at c4a58ef, 7000713, 7001168 and 7001516 are a weightless peer's rebase, and 7000680 and 7001416 unequal groups.
  A lower training distance shows that the new estimate lacks something, but nothing shows when it has come back, so a wait on that evidence could not end.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_published_update_stays_when_its_author_returns_to_a_seed_that_has_never_had_it` in `tests/protocol/test_absent_peers.py` and
`test_the_wait_of_a_restored_owner_that_reaches_one_peer_returns_the_whole_update` in `tests/protocol/test_copied_disks.py`.
