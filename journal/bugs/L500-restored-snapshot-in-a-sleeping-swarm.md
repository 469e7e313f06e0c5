# L500: a restored snapshot in a sleeping swarm loses or doubles updates (partly open)

**Found by.** An independent tester (a language model), on real processes. The fixes of [H360](H360-short-runs-accumulate-accounts.md) and [H361](H361-resumed-update-never-final.md) caused it, and 0.5 passes both runs.

**Symptom.** Neither run has a partition. The peers that have the original's later blocks only sleep.

| A restored snapshot | Result | State |
|---|---|---|
| Of an owner, which calls `leave` | Another peer's final update was lost, with that disk intact. | Fixed unless the owner is overdue |
| Of an overdue phone with a pending update | The update counted twice. | Open |

**Cause.** A leaving or [overdue](../witnesses.md) peer trusted any member that it knew. It used its accounts, and doubted none of its entries. The leaver was then not there to [rescue the fork](../fork-rescue.md).

**Fix.** A leaver has no exemption. It only waits out the first 1.5 rounds, if its witnesses have most of the weight.

**Still open, and not attempted.** Without the rule for overdue peers, short runs fill every disk and leave updates tentative for good, with no restore at all. That is worse.

- An overdue peer could doubt its resumed entries for 360 rounds whenever the stripe has several accounts. That helps only if both sets of peers meet within that time.
- The peer that receives a resumed account has the sum at the fork point too, and could keep it. In the first run, it rescued the update whenever it had just restarted, and did not resume accounts again.

**Test.** `test_a_restored_owner_that_leaves_while_others_sleep_loses_none_of_their_updates` and `test_the_pending_update_of_a_restored_phone_counts_once_in_a_sleeping_swarm` in `tests/protocol/test_forks.py`. The overdue cases are expected to fail.

**Cost.** An owner that restarts and leaves during its wait for witnesses leaves its account on every disk, as in 0.5, and as an uninstall does ([H369](H369-destroyed-owners-leave-accounts.md)).
