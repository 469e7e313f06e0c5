# One-way channels, debts and estates

## Why channels replaced the two-phase exchange

In the release, a receiver staged a share and its sender then committed it ([exchange protocol](exchange-protocol.md)).
In a persistent group every member sends to every owner in every round, and every owner to every member, so the cost
of one share is paid far more often. Now the sender commits alone: it debits the share, numbers it on the channel
between the two incarnations, and syncs. The receiver keeps one cursor for the channel, and credits only the next number.

| | Two-phase exchange | Channel |
|---|---|---|
| Messages and syncs for one share | 7 and 3 | 2 and 2 |
| A publish | One exchange for each member | One record for all members |
| Who may deliver | The sender | Anyone who has the bytes |
| The receiver has vanished before the share | The sender aborts, and keeps it | It is in doubt, since no timeout may refund it |

The last row is the cost. To keep it small, a peer commits an upload or weight only once `confirm_alive` has shown
that the receiver was heard a moment ago.

**Debts are negative weight.** A disk that turns out to be an old copy subtracts the weight and mass that it resumed.
Its group then evens out weight as it always does, so repayment needs no mechanism of its own.

**Estates.** In the release, a share in doubt blocked `leave`. Since anyone may deliver, a leaver now passes its
outboxes, inboxes and liabilities for forks to a successor, as ordinary shares on a channel. Each record therefore
moves exactly once, with no new protocol. Retention bounds what successors collect.

## What the fault search found

At a54f943, 7 of seeds 0 to 399 and 5 of seeds 1000 to 1599 failed a check of conservation, settlement or staleness, or
raised an exception. Seeds marked * ran with only the faults that copy disks, stop peers, join, leave, update and
partition. Any change to the protocol changes what a seed does, so a seed that passes later is weak evidence. The
scripted tests are in `tests/protocol/test_successors.py`, `test_exchange.py`, `test_handover.py`,
`test_rollback.py` and `tests/ledger/test_transfers.py`. I did not measure the fixes apart.

| Check and seeds | Cause | Fix |
|---|---|---|
| Audit: 66, 215 | Weight in flight came from the sender's accounts, which end when it leaves. | It comes from outboxes and cursors, on whichever disk or in whichever estate they are. |
| Settlement: 36 | The loser of a fork acknowledged a share and gave it up. The sender never connected to the winner. | A sender goes on asking who answers for a share that another incarnation acknowledged. |
| Settlement: 1189 | A rollback changed the receiver's peer id, and neighbors kept naming the winner under the old id. | They look the incarnation up in their partners' lineages first. The sender also asks one partner each round. |
| Settlement: 1803* | A `leave` timed out after passing on an inbox. The peer refused shares for it, and did not know who had it. | It saves who got each inbox. |
| Settlement: 3548* | The receiver left. Its successor and the sender were behind NAT, and their one common neighbor was new. | Each late retry also dials one former fellow member. |
| Settlement: 11734 | Two old copies each had evidence against the other, and each closed the connection before reading the other's. | A peer reads one more message before it refuses an old copy. |
| Stale share: 124 | A stale share that was deferred whole was not counted. | It is counted before the deferral. |
| Stale share: 1828* | The sender's wall clock was set back while it was off, and its first partner had been off too. | Jumps of the swarm time count as downtime for three rounds. The receiver also dates a share by the end of the incarnation addressed. |
| Stale share: 8082 | A clone's acknowledgment reset the age of shares that stayed in the outbox for the original. | Only an acknowledgment that releases shares resets it. |
| Stale share: 9557 | The receiver measured the age on a swarm time that lagged the sender's. | A delivery carries the sender's swarm time. |
| Exception in the oracle: 372 | A start was kept although its sequence number was 0, if it had paid a debt. | A rollback raises the sequence number, and that special case is gone. |
| Handover progress: 2844, 3137 | A `leave` that started over forgot that its updates were published, and waited for weight to publish them. | The count outlives the incarnation. |

Found by reading:

- A successor kept what it had credited to the inbox of a leaver that then lost a fork, while the winner could credit
  the same shares. An inbox or liability now lists its former holders. A credit or payment is entered in every chain
  that may have forked after its holder, and a rollback drops what that chain held before the fork. This one rule
  replaced the separate ones for the own chain and for liabilities.
- If both sides of a fork left to one successor, their cursors were merged and the loser's rollback dropped the
  result. A second copy of an inbox now waits until the forks that the disk can prove are rolled back.
- An inherited part of an outbox was dropped if the later part was archived. The later part is restored first.

## What failed

- **Passing weight through a leaver's accounts.** The audit added a successor's credits to the accounts of a peer
  whose `leave` had not finished. That had a special case for earlier successors, and needed another when a rollback
  dropped the inbox. Now weight that was sent to a leaver counts as departed once it is no longer deliverable, and the
  successor credits it from outside. The pass-through is deleted.
- **Asking for a receiver only on shuffles and new connections.** In seed 1189 the sender did not find the receiver in
  60 rounds, in a swarm of five.

Rejected without building: keeping every copy of an inbox until its fork is decided, which needs a second set of
cursors everywhere; and repeating acknowledged shares on a timer, which sends payloads for a day after every honest restart.

## Where the oracle was wrong

Both were in the `old disk` check, which matches a leaver's liability to a disk.

- Seed 277: it matched a backup that had never started. It now matches only the disk that ran that incarnation.
- Seed 1306*: a backup taken after the estate was committed, and started after the original had left, resumed the
  original's very last state. That is a restart, not a fork.

## Limits

If both ends were off, both wall clocks were set back, and neither has yet met a peer that kept running, an old share
passes as new (seed 9220).

A handover can wait for the departure timeout although its update is published: the stripe's owner changed before it
confirmed the upload, and the group then had too little weight for another (seed 4790).

A sender finds a successor only through a peer that saw the `leave`, or by meeting it. If all such peers are gone from
a large swarm, the share stays in doubt until its retention ends.
