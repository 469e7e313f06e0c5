# L2: intact disks deleted mass after 30 days

**Found by.** An earlier check by a language model. The docs stated it as a limit.

**Symptom.** Shares in doubt and withheld mass vanished. An expired share also left a gap that blocked its channel.

**Cause.** Outboxes and inboxes expired.

**Fix.** Unacknowledged shares, inboxes and pointers to successors never expire. Accounts are still compacted after 30
days; their inboxes move to the last expired incarnation. A refund at expiry was rejected, since it counts twice if only
the acknowledgment was lost. A leaver sends its inboxes in batches, and an incarnation is renewed at 20,000 cursors, so
that each inbox fits one.

**Test.** `tests/protocol/test_retention.py`, `test_weight_settles_after_the_accounts_of_its_receiver_have_expired`,
`test_inboxes_that_exceed_one_header_pass_to_a_successor`.

**Cost.** Disk use has no bound: the archived shares for each uninstalled peer, and one cursor for each channel. Both
pass to successors.

**Gaps that 0.3 has made.** A receiver cannot skip one, since the missing shares may be with a successor. The sender knows that
they are not if the channel's incarnation ran 0.3 on its own disk. It then delivers empty shares in their place, which any release
credits. See `test_a_share_settles_on_a_channel_in_which_release_3_has_expired_another` in `tests/protocol/test_restarts.py`.

A sender that passes such an outbox on marks it with `may_have_expired_gap`, so that its successor fills the gap
(`test_a_successor_fills_the_gap_of_a_leaver`). Release 0.3 neither sets nor forwards that mark. Without it a successor
must wait, since the missing shares may be on another disk. A 0.3 peer forwards the same bytes in both cases, and filling that gap would delete those shares.

**Later fix.** It cannot occur with [labelled shares](../labelled-shares.md). Channels are gone, and no entry expires. The test has the same faults
without 0.3 peers. See `test_an_upload_outlasts_the_restarts_of_its_owner` in `tests/protocol/test_pending_updates.py`.
