# L116: a 0.3 successor wrote off the shares for an honest, suspended peer

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A phone was killed, restarted and suspended. After its next ten starts, its 0.3 successor subtracted the shares that it had credited for the phone.

**Cause.** The fix for L11 sent a partial liability to any successor. Release 0.3 takes every liability for a leaver's, and that peer's later starts for a fork (L7).

**Fix.** Only a peer with the feature `PARTIAL_LIABILITY` gets one, and a suspend prefers such a successor. With any other, a suspend keeps the inboxes
that need one, as 0.3 does. A leave passes them without it, so a share for them can count twice if that suspended peer was a copy.

The same kind of check found two mistakes in the first fix. It used a new bit, which earlier builds of 0.4 lack, and it forgot that the kept inboxes were open.
See `test_an_inbox_that_no_successor_could_take_passes_at_the_next_suspend`.

**The rest is not fixable.** A 0.3 successor can get such an inbox with a liability, which it later takes for a fork, or without one. It then credits a share that the original of
a copy credits too, which creates weight. Waiting for a 0.4 successor would make `suspend` time out during an upgrade.

**Test.** `test_a_successor_without_the_feature_gets_no_partial_liability`. The next test, of the inbox that stays, is expected to fail.

**Cost.** Until such an inbox has passed on, each suspend needs a peer in reach.

**Later fix.** It cannot occur with [labelled shares](../labelled-shares.md). Peers of 0.3 cannot connect. The test has the same faults without them.
See `test_the_suspend_of_a_killed_owner_strands_no_upload` in `tests/protocol/test_suspend.py`.
