# W2: a wait returned early after faults

**Found.** By a language model's independent checks under load.

**Symptom.** 17 of 9,333 waits returned without a stripe of their update. After a mass restart, `mixed_update_index` covered updates that the estimate lacked. A wait also returned for an update that a rollback had written off.

**Cause.** A doubt ended at the first publish after the former owner had passed its sum on, while most of that sum was pending on other members or held by other groups. After a rebase, a wait needed only the member's own part back, and `mixed_update_index` nothing. After a rollback, the upload of whatever was left counted as that of the removed update.

**Fix.** An owner marks a publish as complete if nothing held up its gossip, which waits for pending corrections and for sums in transit, and if it has compared its mean with another group's or knows none. Only such a publish ends a doubt, or confirms earlier updates after a rebase or a restart. Each start saves which updates it has yet to upload. A rollback marks those as written off, and a wait for one raises.

The oracle now checks every published update against each estimate that is served, also on copied disks. It requires a tenth of the final coefficient, where any past nonzero value used to pass.

A rollback also writes off the updates in the peer's own sum, since the original may have died before that publish. A publish is not complete while a member's stale mass enters in installments or by halves: a doubt had ended with half of the sum still deferred.

Two cases remain. An owner of another group that stops with its gossiped sum dilutes the update until it returns, to 0.03 in one run; the oracle exempts that. And a correction for under an eighth of the group's weight does not make a publish incomplete.

**Test.** `tests/protocol/test_published_after_faults.py`.

**Cost.** After a fault, a wait for an earlier update also takes the rounds in which gossip waits. A wait raises for a written-off update that the other copy did upload, since no peer can tell.
