# L1: the loss of an owner's disk loses its members' updates (open)

**Found by.** An earlier check by a language model.

**Symptom.** Uninstalling 12 owners among 96 peers removed 1.8% of the other peers' acknowledged update mass. While an owner
is only stopped, that mass is missing until it returns.

**Cause.** A member deletes an upload when the owner has summed it. Until the publish arrives, the sum is the only copy. What
is lost is all that the owner received less all that it delivered, so no member can compute its part alone: every neighbor of
the owner must reverse the same round, or none.

**Fix.** None in the product. The prototypes below ran only in the simulator.

**Test.** `tests/protocol/test_uninstalls.py`, expected to fail.

**Cost.** None.

## Prototypes

The owner was uninstalled at 44 moments, with one group and with three. The fourth column is an update's coefficient after
a publish has missed one member, where 1 to 8/7 is right. The last counts failures in 50 seeds with a dominant peer.

| Design | Wrong, one group | Wrong, three groups | Coefficient | Failed seeds |
|---|---|---|---|---|
| The product | 34 | 34 | 1.00 | 0 |
| A standby copies the sum, and charges it to the owner | 4 | 4 | 0.86 | 6, magnified up to 1.86 times |
| Each member takes its upload back, and charges it to the owner | 0 | 18, from 0.36 to 1.62 | 0.86 and 2.00 | 7, up to 1.97 |
| A majority reverses the round | 0 | 0 | 1.14 | 2, up to 1.97 |
| The same, delayed by 30 rounds if a peer is dominant | Not run | Not run | 1.14 | 0 |

The last design is the best candidate:

1. Members and gossip partners record their net transfer to each owner, for each stripe and round.
2. They delete it when the owner confirms that all counted members have the round's publish.
3. If the owner is removed before that, a peer that has run without a break in a majority of its group credits itself.
4. It saves the opposite share without sending it, and cancels both if the owner or its successor connects.

It passed 80 general seeds, and kept every coefficient between 0 and 0.99 in 12 scripted outages of 38 rounds. Its 0 of 50
says little, because the faults of those seeds are shorter than the delay. It costs one message and a few vectors of the
model's size, and sends no more model data.

It was not built into the product. The prototype has no saved state and assumes perfect confirmations, and lacks `leave`,
rollback, generations and the audit's view of the new state. By reasoning, it also stays wrong if the owner dies between two
confirmations, a neighbor fails in that round, most of a group is lost, or the group has two members. For a restored owner,
step 4 has to follow the fork check.

## Rejected

| Option | Reason |
|---|---|
| Send the charge as an ordinary share | An owner that was only stopped would read an unmasked update. |
| A standby | It misses shares in transit, unless cursors and outboxes are replicated synchronously. |
| Reverse only after the departure timeout | 360 rounds miss the convergence bound. A return still magnifies: 1.90 times for members after 45 rounds, and 1.19 for a standby after 30. |
