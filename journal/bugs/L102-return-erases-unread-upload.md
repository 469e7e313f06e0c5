# L102: an owner's return erases the recovered upload of an uninstalled member (partly open)

**Found by.** A language model's independent check of the fix for [W100](W100-compensation-absent.md), which caused it.

**Symptom.** An owner was killed before it read an upload. The update was recovered and reported as published, and its member was uninstalled.
When the owner returned, that stripe of the update fell to 0. Release 0.3 loses it too, but never reports it as published.

**Cause.** The other members' compensations are refunded, and the refund of the upload, which would cancel them, is on the lost disk.

**Fix.** Once its shares are in a recovered sum, a neighbor commits a sealed copy of the unacknowledged ones to the owner, directly and through a member.
The owner divides those that it had not read among its former members, so each part meets its refund on one disk. The channel's cursor admits each share once,
so the survivors need not know whether the owner had read it. That covers uploads without masks, gossip shares and forwarded sums.
It also ends the 1.67 times that the same check found after other members were uninstalled.

A second check found three faults in the first version, which ignored a copy until the compensations were due. A late upload was divided among members
that had been uninstalled since. A restarted member compensated its saved part of an upload that had gone back whole. And a copy that followed
over 8 shares came too late. Now the first copy is always divided, unless it is both early and over K rounds old, and a delivery extends to the copy.

A divided upload then mixes without its sender, as if the owner had read it, so later uninstalls take their parts of it. With the sender stopped and two of
six peers uninstalled, one of them the next owner, it ended at 0.64 to 0.91 times ([L61](L61-publish-misses-minority.md)). Two members that missed the return
of an owner that was then uninstalled also recovered that owner's own part, which gave 1.12 times ([W102](W102-refund-precedes-sum.md)).

A masked upload stays open. The other uploads of its batch are refunded one by one, so some peer would have to read this one alone, and it cannot
tell an uninstalled member from a stopped one.

**Test.** `test_the_return_of_an_owner_keeps_the_unread_upload_of_an_uninstalled_member`, and `tests/protocol/test_recovery_durability.py`, whose test of a masked upload is expected to fail.

**Cost.** One field of `RecordsShare` and of `RecoveredSum`. After a failure, each unacknowledged share has two copies on disk until the owner returns.
An unread one then goes to every former member, which can read it.

## Rejected

| Option | Reason |
|---|---|
| The member compensates an unacknowledged upload alone | Built first. If only the acknowledgment was lost, the upload counts twice, and a successor reads it. |
| The owner returns a copied upload whole to its deliverer | Built second. It kept the update, but at 1.33 to 1.42 times, since the parts of uninstalled members entered too. |
| A copy of a masked upload for the owner or a member | Either would read the update of a member that is only stopped. |
| Nobody refunds an unread batch | Members that have not compensated it yet would lose their parts, with all disks intact. |

**Later fix.** [Labelled shares](../labelled-shares.md) close a part of it. The update is still lost if the owner returns with another update of the
same retried batch. See `test_uploads_that_the_owner_never_read_count_once_during_its_return` in `tests/protocol/test_owner_return.py`.
A tentative sum for each first attempt would narrow that. It was rejected without a build, since each sleeper that returns with an old upload would then cost every peer a stripe.

**No complete fix exists while batches are masked.** Let the absent owner have the block `x + z`, and let the retry be `x + y`, with `y` uploaded in vain to that owner's next block.

1. The wait for `y` must return without that owner (Progress), and the others see the same whether its block has `x`, `y`, both or neither.
2. Now destroy the disks of `x`, `y` and `z`, and let the owner return. Masks have kept each single update from every other disk, so only those two sums remain.
3. For any `d`, the updates `x + d`, `y - d` and `z - d` leave the same two sums, and have the total `x + y + z - d`. So no rule can serve the total.

The final sum stays, since `z` may have a final receipt. A copy of `y` that surviving disks can restore without its author would give up the masks for every retry.
The same holds for a retried join, whose model is masked too.

Some runs could be rescued. If the author of `x` survives and had kept it, it could upload `-x`, and if there is no `z`, the difference of the two sums is `y`. Either shows `y` to every peer if it is the only such entry,
and in a large swarm nearly every block has a `z` and an absent `x`. Neither was built.

**Check.** A tester (a language model) found that the argument holds for a retried update or join if all three disks are destroyed; it does not cover the runs in which the author of `x` survives, whose rescue is untried.
It stays untried: the negated upload must also exclude a retry of `y` on another side of a partition, or it would trade this loss for a double count.
