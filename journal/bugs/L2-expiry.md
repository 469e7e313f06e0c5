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

**Open.** A gap that 0.3 has already made still blocks its channel. A receiver cannot skip it on its own, since the
missing shares may be with a successor. A statement from the sender was not attempted.
