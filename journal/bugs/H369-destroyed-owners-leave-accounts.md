# H369: each destroyed owner leaves an account on every disk (open)

**Found by.** A run of 1,000 peers on earlier code, in which 995 filled their disks.

**Symptom.** With plain updates, every peer keeps a stripe for each destroyed owner, and for that account's tentative sums. In 1,000 simulated slots, 16 such owners quadrupled the masses that a peer holds.

**Cause.** Only its owner may absorb an account.

**Fix.** None. [Growth](../growth.md) has the rate and the argument. The CPU and the reports no longer limit the number of such accounts ([H365](H365-large-manifests-stop-peers.md)), and a new generation removes them.

**Test.** `test_destroyed_owners_leave_no_accounts` in `tests/protocol/test_long_history.py` is expected to fail.
