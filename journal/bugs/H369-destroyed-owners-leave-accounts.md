# H369: each destroyed owner leaves an account on every disk (open)

**Found by.** A run of 1,000 peers on earlier code, in which 995 filled their disks.

**Symptom.** With plain updates, every peer keeps a stripe for each destroyed owner, and for that account's tentative sums. In 1,000 simulated slots, 16 such owners quadrupled the masses that a peer holds.

**Cause.** Only its owner may absorb an account.

**No fix is possible.** Let the owners of `n` accounts be silent, and let a connected set of peers have their sums `F1` to `Fn`.

1. That set cannot tell a destroyed owner from a sleeping one. For any `i`, a sleeper may return with `Fi + B`, where the updates `B` are final, and so on no author's disk.
2. The exact total is then the set's total, minus `Fi`, plus the sleeper's sum. The sleeper need not have `Fi`: it may have fetched the whole account at a later height.
3. So the set's state must determine each `Fi`, and those are `n` independent stripes. Keeping them on only some peers would make the heal depend on those.

Dropping them needs a deadline after which a sleeper's final updates are lost, which breaks "Split sets reconcile exactly after any time". A new generation is that deadline, chosen by the operator.

An owner that restarts and leaves before a witness has confirmed it cannot tell a crash from a restored snapshot. Passing its account on would fork it in the second case, which [lost final updates](L500-restored-snapshot-in-a-sleeping-swarm.md).

[Growth](../growth.md) has the rate. The CPU and the reports no longer limit the number of such accounts ([H365](H365-large-manifests-stop-peers.md)), and a new generation removes them.

**Check.** A tester (a language model) found that the argument holds: a sleeper could supply `B` in place of `Fi` only by keeping all its blocks, since the set may be at any earlier height.

**Test.** `test_destroyed_owners_leave_no_accounts` in `tests/protocol/test_long_history.py` is expected to fail.
