# H61: every `suspend` passed on all shares for uninstalled peers

**Found by.** A language model's independent check of the fixes for L2 and L11.

**Symptom.** After twelve uninstalls, suspends in an idle swarm took up to 3.9 rounds instead of 0.4.

**Cause.** A suspend passes on every open outbox, and outboxes never expire.

**Fix.** Partly fixed. An outbox whose receiver has been absent for `departure_timeout_s` stays on its disk beyond one byte a parameter, or 256 KiB. Many uninstalls within that period still slow a suspend.

**The rest is not fixable.** Any of those receivers may return, and must then get its shares without the suspended disk (L11). They differ for each receiver, so the bytes grow with their number.
Summing a channel's shares is unsafe, since the receiver may have credited any prefix. Sending them earlier moves the cost to their next holder's suspend.

**Test.** `test_a_suspend_sends_no_shares_for_departed_peers_beyond_its_limit`.

**Cost.** A peer that returns after that timeout gets such shares only once their holder has resumed, as in release 0.3.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_bytes_of_a_suspend_do_not_grow_with_recent_uninstalls` in `tests/protocol/test_absent_peers.py`.
