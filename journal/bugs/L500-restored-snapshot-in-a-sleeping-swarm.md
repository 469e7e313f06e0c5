# L500: a restored snapshot in a sleeping swarm loses or doubles updates (fixed, within the limits of L3)

**Found by.** An independent tester (a language model), on real processes. The fixes of [H360](H360-short-runs-accumulate-accounts.md) and [H361](H361-resumed-update-never-final.md) caused it, and 0.5 passes both runs.

**Symptom.** Neither run has a partition. The peers that have the original's later blocks only sleep.

| A restored snapshot | Result | State |
|---|---|---|
| Of an owner, which calls `leave` | Another peer's final update was lost, with that disk intact. | Fixed |
| Of an overdue phone with a pending update | The update counted twice. | Fixed for 240 to 360 rounds |

**Cause.** A leaving or [overdue](../witnesses.md) peer trusted any member that it knew. It used its accounts, and doubted none of its entries. The leaver was then not there to [rescue the fork](../fork-rescue.md).

**Fix.** A leaver has no exemption. It only waits out the first 1.5 rounds, if its witnesses have most of the weight.

Without the rule for overdue peers, short runs fill every disk and leave updates tentative for good, with no restore at all. So that rule stays, with two additions:

- A leaver gives the fork points of its accounts to its successor, which keeps them apart from its own and rescues the fork. It keeps those of its pending entries, which would show its updates.
  The first attempt sent nothing: the successor had confirmed before the leaver resumed its accounts. The leaver now repeats its request then.
- An overdue peer doubts its resumed entries like any unconfirmed peer, unless it uploads them to the only account on its disk.

| Rejected | Reason |
|---|---|
| An overdue leaver leaves its accounts alone | It misses a peer that runs for two rounds before it leaves, and leaves an account on every disk. |
| The receiver of a resumed account keeps that sum | The restored owner may have added blocks before the transfer. |

**Still open.** These are the limits of [L3](L3-copied-disks.md), which sleep can now reach as a partition does. The entry counts twice if the two sets of peers meet only after its doubt has ended.
The other peers' updates are lost if the restored disk is destroyed, or resumes accounts again, before they meet.

**Check.** A tester (a language model) found no gap: a set that sleeps sends the same messages as one behind a partition, so the argument of L3 applies.

**Test.** `test_a_restored_owner_that_leaves_while_others_sleep_loses_none_of_their_updates`, `test_a_successor_inherits_no_fork_point_with_an_update_of_the_leaver` and
`test_the_pending_update_of_a_restored_phone_counts_once_in_a_sleeping_swarm` in `tests/protocol/test_forks.py`. The last is expected to fail after a long sleep.

**Cost.** In a sleeping swarm with several accounts, an update from before a restart counts at once, but is final only after up to 360 rounds of the swarm's time, which may span runs. A leaver that has resumed accounts sends a coded copy of them, outside a budget's reserve.
An owner that restarts and leaves during its wait for witnesses leaves its account on every disk, as in 0.5, and as an uninstall does ([H369](H369-destroyed-owners-leave-accounts.md)).
