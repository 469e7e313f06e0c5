# W100: a recovered update counts twice if its compensation is absent when the owner returns (open)

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** An owner was killed, and a member recovered its update and was uninstalled. After the owner's restart, that
stripe of the update counted 1.96 times. If the member is only stopped, that lasts until it returns. It also happens if the member has
restarted and then suspended, which keeps an earlier run's uploads on its disk, and if the owner returns for under a round trip.

**Cause.** The compensation is on the member's disk, or its successor's. The owner cannot remove one upload from a masked sum.

**Fix.** Open; none was built. The fix for L1 stays, since L1 lost a stripe of every member's update to one fault, and this needs
two faults for one member's stripe. A copy of the compensation does not help: a refund is credited on the member's side, so two
copies would both be refunded.

Nor can the owner withhold or void its sum until all have answered. A partitioned owner has divided and partly published it by then, and
voiding it is exact only if every neighbor has compensated.

A member that is only stopped later uploads its refund alone, which exposes that stripe as any lone update does.

A possible design sums the recovered uploads in a masked batch of their own. The new owner then commits the negative of that sum to the
former owner as an ordinary share. Any peer could keep a copy of it, and the former owner's cursor would credit it once. That would also end
[W101](W101-successor-reads-compensation.md). The audit and the simulator's oracle have no notion of such copies.

**Test.** `test_no_update_counts_twice_if_its_member_is_uninstalled_before_the_owner_returns`, expected to fail.

**Cost.** None.
