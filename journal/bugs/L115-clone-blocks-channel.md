# L115: a destroyed clone blocked a channel to its original

**Found by.** A language model that read the retention rules.

**Symptom.** A clone acknowledged a share for its original, and was destroyed. When the original returned over a day later, it could credit no further
share from that sender, and the two never reached the average.

**Cause.** The sender deleted the acknowledged share after a day, and went on numbering the same channel. Only the clone could have filled that gap.

**Fix.** A peer remembers the channels of its running incarnation whose outboxes have expired. If an addressee of one connects or enters its group,
it starts a new incarnation, and so new channels, before it commits anything.

**Rejected.** Filling the gap with empty shares would lose the real ones if the clone was only stopped.

**Test.** `test_a_clone_that_is_destroyed_after_its_acknowledgment_blocks_no_channel`.

**Cost.** The sender reconnects to all its partners once, and only after a clone.
