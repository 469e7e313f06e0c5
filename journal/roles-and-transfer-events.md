# The role table, transfer events and typed channels

`Formation` inferred a peer's role from two flags and three optional fields, and a handover assigned one of them. The
transfer classes held five callbacks; the mixer assigned three, which kept pointing at it after it was dropped. Upload
channels were pairs of integers that several modules took apart.

| | Before | After |
|---|---|---|
| Attributes of `Formation` | 25 | 11 |
| Its flags | 2 | 0; six roles and eight events in one table |
| Its timestamps | 8 | 1. Three moved to `Follower` and four to `MergeSearch`; none was redundant. |
| Callbacks in formation and transfer | 7 | 0 |
| Lines of formation | 326 | About 515, in four modules |

The role table and the transfer events left the counters of 16 seeded fault runs identical.

## Decisions

| Question | Choice | Rejected, by reasoning alone |
|---|---|---|
| A peer that is alone | The coordinator of a group of one | A role of its own, which would repeat the group's size and have the same transitions |
| The peer's description | An argument of each call that can start a group | The one from the last step: a credit between two steps changes the weight, and a configuration must count it. |
| Arriving shares | A generator yields each due share, and stops at one that was not credited. | A list: each credit decides whether the next share is due, and which stripes it lacks. |
| Outboxes to the own disk | Yielded in their order among the others | Returned afterwards, which delays what their credit passes on by one step |
| A rollback | `check_evidence` returns it, and the node renews the incarnation before the message is handled further. | Renewing after the handler, which could confirm the restart of the incarnation just rolled back |
| `Channel` | A named tuple of the stored pair, with the encoding private | Fields for the kind and the stripe: cursors, commit counts and sealing keys are stored under the integer too. |

## What remains of disk format 1

The aim was to remove staged shares from the ledger and the wire. That cannot be done without loss. A sender that
committed has dropped the mass, and a receiver's disk is the same whether the sender committed or aborted. So one
message must pass after both have upgraded, and the receiver must keep the mass until then. Format 2 also stores both
types by position. They now live in `ledger/staged_shares.py`; handovers, generations and totals still carry the table.

`is_estimate_unverified` did leave the wire. A coordinator with such an estimate announces no member as merged until all
are. The local flag stays, because a format 2 disk does not record whether its late mass came from a migration. The test
of magnified updates passed with the rule disabled, so the rule got a direct test. A first version applied it before
a split, which left a fully merged half unmixed for good; one of 100 seeds found that.
