# W100: a recovered update counts twice if its compensation is absent when the owner returns (partly open)

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** An owner was killed, and a member recovered its update and was uninstalled. After the owner's restart, that
stripe of the update counted 1.96 times. If the member is only stopped, that lasts until it returns. It also happens if the member has
restarted and then suspended, which keeps an earlier run's uploads on its disk, and if the owner returns for under a round trip.

**Cause.** The compensation is on the member's disk, or its successor's. The owner cannot remove one upload from a masked sum.

**Fix.** The rule was replaced. A returning owner divides its sum among its former members by weight, but each member had taken back its own upload.
The two cancelled only in the total over all members. Now the neighbors add up their shares under masks, and each member compensates the part
that the owner owes it. The part and the refund meet on one disk, or
both wait for it. That also ends [W101](W101-successor-reads-compensation.md) and [W102](W102-refund-precedes-sum.md).

One case stays open: a member still compensates its own upload if no collector takes it. That needs a `close` or a handover during the batch, no member
with weight, or `hold` with too few updates. The alternative is to lose that update if the owner never returns.

**Test.** `tests/protocol/test_owner_return.py`, `test_no_update_counts_twice_if_its_member_is_uninstalled_before_the_owner_returns` and
`test_each_update_counts_once_if_another_peer_departs_before_the_owner_returns`.
`test_an_update_that_no_collector_has_taken_counts_once_if_its_member_is_uninstalled` is expected to fail.

**Cost.** A recovery sends each of the owner's stripes once from every neighbor to the collector, and once back to every member. It does so also if the
owner returns within the 30 rounds. The feature has a new bit, so a peer with the earlier recovery takes no part.

## Rejected

| Option | Reason |
|---|---|
| The returning owner voids its sums | That is exact only if every neighbor has compensated. A partitioned owner has already divided and partly published them. |
| Copies of a member's compensation | A refund is credited on the member's side, so both copies would be refunded. |
| The collector commits the negative of the whole sum to the owner, and others keep copies | The owner has divided its sum before a copy finds it, so the two enter in different groups. |
| A member compensates an unacknowledged upload alone, since the owner has most likely not read it | Built first. If only the acknowledgment was lost, the bug remained: a search found 1.97 times. Adding it to the sum is wrong only until the refunds have mixed. |

**Later fix.** [Labelled shares](../labelled-shares.md) close a part of it. It counts once. A leaver's successor can still read it, and now every
entry that is not final. See `test_a_retried_update_counts_once_whatever_its_author_does_before_the_owner_returns` in
`tests/protocol/test_stopped_owner.py`.
