# W100: a recovered update counts twice if its compensation is absent when the owner returns (partly open)

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** An owner was killed, and a member recovered its update and was uninstalled. After the owner's restart, that
stripe of the update counted 1.96 times. If the member is only stopped, that lasts until it returns. It also happens if the member has
restarted and then suspended, which keeps an earlier run's uploads on its disk, and if the owner returns for under a round trip.

**Cause.** The compensation is on the member's disk, or its successor's. The owner cannot remove one upload from a masked sum.

**Fix.** The rule was replaced. A returning owner divides its sum among its former members by weight, but each member had taken back its own upload.
The two cancelled only in the total over all members. Now the neighbors add up their shares under masks, and each member compensates the part
that the owner owes it ([architecture](../../docs/architecture.md#recovering-a-lost-owners-sums)). The part and the refund meet on one disk, or
both wait for it. That also ends [W101](W101-successor-reads-compensation.md) and [W102](W102-refund-precedes-sum.md).

One case stays open. The survivors cannot tell an upload that the owner never read from one whose acknowledgment was lost. The owner returns the first
whole and the second in parts, so either compensation is wrong for one of them. The member assumes the first, since the second needs a failure
within one message delay of the sum. An acknowledged upload is compensated in that way too if no collector takes it, or `hold` keeps it out of a small batch.

**Test.** `tests/protocol/test_owner_return.py`, and `test_no_update_counts_twice_if_its_member_is_uninstalled_before_the_owner_returns`,
whose case without an acknowledgment is expected to fail.

**Cost.** A recovery sends each of the owner's stripes once from every neighbor to the collector, and once back to every member. It does so also if the
owner returns within the 30 rounds. The feature has a new bit, so a peer with the earlier recovery takes no part.

## Rejected

| Option | Reason |
|---|---|
| The returning owner voids its sums | That is exact only if every neighbor has compensated. A partitioned owner has already divided and partly published them. |
| Copies of a member's compensation | A refund is credited on the member's side, so both copies would be refunded. |
| The collector commits the negative of the whole sum to the owner, and others keep copies | The owner has divided its sum before a copy finds it, so the two enter in different groups. |
