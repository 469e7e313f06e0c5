# Model check of upload, gossip and publish

The group rules had been simulated by rounds, not by messages. `tests/model/` searches every order of messages within
small bounds. The **baseline** is the group protocol as it was when the model was written. The model is a transcription of that code and does not run it.

Conservation, exactly-once, bounded loss and convergence held in every search. **Same model did not.** Ten local rules
lower the worst factor found from 474 to 2.00. Only a rule that blocks on unreachable peers lowered it to 1. Every
result holds for its bounds only.

## The models

- **Channel.** One channel with syncs, any number of restarts, and lost, repeated and reordered deliveries and
  acknowledgments. Each share is credited once, in order: 3,613 states for 4 shares, 97,662 for 6. The search detects
  sending or acknowledging before the sync, ignoring the cursor, and a refund on timeout.
- **Mixing.** One stripe over such channels, with 3 or 4 peers and exact fractions. It follows one update of size 1,
  saved by A, so an estimate is the factor by which that update counts. Uploads, publishes, configurations, exchanges,
  weight moves, restarts and destroyed disks each have a budget. A member adopts a configuration at any time or never.

Convergence is checked by running one fault-free continuation from every state, in which all live peers form one group.
It does not show that gossip converges. Left out are rounding, installments, clones, debts, a leaver's estate and last
pending mass, and digests that differ because of other updates. A sync is one step. A coordinator may announce any
group with any owner, and knows its members' weights at that instant. A group of one may stand for a larger group.

## The rejected drafts

Weights are 16, 1 and 2, and B owns the stripe. Without a draft, and with the local rules, all 1,848 states pass.

| Draft | Steps | Result |
|---|---|---|
| Members pay for a publish with their next upload | 3 | Destroying B loses the whole published update |
| No returned part before a member is uncounted | 4 | Factor 16/3 |
| An unclaimed share returns to the sum | 6 | Factor 16/3 |
| An upload from an uncounted member is summed | 4 | Factor 16/3 |

## Violations that a local rule prevents

`python -m tests.model.search SCENARIO` prints the shortest trace, whose factor is in the table. There A has weight 16.
"Worst" is the largest factor when A has 1,000, a second heavy peer 900 and the rest 1 to 3. "States" is the size of the
passing search with `--rules local`.

| Scenario | Trace | Factor | Worst | Rules | States |
|---|---|---|---|---|---|
| `forwarded_sum` | B forwards its sum to the new owner C. C uncounts A, then credits the sum. | 5.33 | 333 | 1 | 2,254 |
| `regroup` | A has not learned of the new owner, so its publish goes to pending. A uploads it to the old owner, which forwards it. | 1.55 | 1.99 | 2 | 1,848 |
| `late_returned_part` | C is uncounted and uploads its returned part. B publishes, counts C again and sums the upload. | 1.40 | 1.66 | 3 | 799 |
| `handover` | A joins, uploads its difference and sends its weight to the coordinator, which drops out before the publish. | 4.61 | 333 | 4, 5 | 8,846 |
| `surplus_weight` | The same, by a member that sends only a surplus. | 2.97 | not run | 4, 5 | 791 |
| `weight_crosses_publish` | A sends its weight while a publish is on its way, so the publish goes to pending and is uploaded again. It needs no fault. | 1.55 | 2.98 | 4, 5 | 559 |
| `counted_weight_leaves` | The sum holds A's upload. C sends its weight to A, and A is uncounted at its old weight. | 2.58 | 158 | 4, 6 | 2,951 |
| `weight_left_elsewhere` | C gives up its weight in another group. B then counts C with weight 0 and keeps its part. | 7.17 | 474 | 7, 8 | 2,603 |
| `gossip_to_smaller_group` | The responder's group shrinks between its mean and the share. | 2.58 | 158 | 9 | 132 |
| `crossing_gossip` | B commits a share to C, and its mean for C's next offer overtakes that share. | 1.48 | 3.97 | 10 | 113 |

1. A forwarded sum lists its members. The receiver returns the part of each that it does not count in full.
2. A peer that does not own the stripe refuses uploads.
3. An owner refuses an upload whose sender has not synced since the owner last began to count it.
4. Weight leaves a peer only when it has no pending mass and has installed the publish of its owner's whole sum.
5. After its weight changes, a peer uploads nothing until its owner reports that it counts the new weight.
6. The owner stops counting weight before it leaves, and nobody counts weight in flight. With rule 4, that happens
   while the sum is zero. The model does both in one step; code needs a request and a reply at a publish.
7. An owner that counts less weight for a member returns the part of the difference.
8. A peer that has given weight away uploads only to a group with at least the weight that it held.
9. A responder saves the members of an exchange, and applies rule 1 to its share.
10. An owner neither starts nor answers an exchange with a partner that has not acknowledged its last share.

A test removes each rule from the ten and finds a violation.

## Violations that remain

Add `--rules local` to print these.

| Scenario | Trace | Factor | Worst |
|---|---|---|---|
| `late_publish` | C becomes the owner, so B's publish goes to its pending mass. A syncs with C, uploads the difference and is uncounted. C uploads. | 1.27 | 1.66 |
| `late_gossip` | A's share to B is delayed. B gets the update through C, and then the share. | 1.44 | 1.52 |
| `two_owners` | A and B both act as owner. A sums B's publish, syncs, and forwards that sum before the difference that cancels it. Weights are 3, 1 and 2. | 1.31 | 2.00 |
| `publish_before_upload` | D counts A, B and C, which all have the update. Only A uploads it. B and C form a group, and B gets D's publish as well. | 1.24 | 1.50 |

The cause is common: a share has no weight, and is computed for a value that its receiver no longer has.

A peer that is cut off cannot tell whether its owner or partner has committed a share to it. Progress makes it keep
averaging with its whole weight, so it can get the same update by another route. If the share then arrives, it has the
update twice. A partition can leave it in a set whose mass over weight is above 1, and that set must converge to it.
Returning the share moves the same problem to the sender. So a rule must block the peer (against Progress), withhold the
share (against exact reconciliation), mark the result as not current, or send weight with every share, which is another
design. This is an argument, not a result of the search.

The scenarios need a peer that is heavy beside its group. With equal weights the baseline stayed within 1 in the three
searches below.

## Rules that failed

| Rule | Result |
|---|---|
| An owner that loses its stripe returns all parts, in place of rule 1 | Factor 1.27: one member uploads its part while another still holds its own |
| A responder returns a gossip share whose exchange has ended | Factor 1.03 at weights 3, 4 and 5, where the baseline passes 236,397 states |
| Rules 4 and 6 without 5 | Factor 5.33: a receiver that is one publish behind uploads the difference |
| Rules 4 to 6 without 7 and 8 | They passed every scenario with fixed groups. A search with free groups found the factor 474 |
| Current only if the group has the updater's weight (`--rules min_weight`) | Prevents three of the four remaining scenarios, but not `two_owners`. Light groups are never current |
| Mix and regroup only when nothing is in doubt (`--rules blocking`) | Prevents all four, without restarts. One destroyed owner deadlocks its group |

## Larger searches

The tests take 17 s on one core. Each search below took under 4 minutes, and passed conservation, loss and convergence.
An example is `python -m tests.model.search regroup --rules local --measure --budget uploads=3 configurations=2`.

| Scenario | `--budget` | `--weights` | Rules | States | Factors |
|---|---|---|---|---|---|
| `regroup` | `uploads=3 configurations=2` | 16 1 2 | baseline | 401,827 | -0.71 to 5.33 |
| | | 16 1 2 | local | 405,016 | -0.71 to 1.83 |
| | | 1 1 1 | baseline | 375,411 | -0.17 to 0.75 |
| | `configurations=2` | 1000 1 2 | local | 103,913 | 0 to 2.00 |
| | `uploads=3 configurations=2 weight_moves=1` | 16 1 2 | blocking | 35,702 | 0 to 1 |
| `weight` | `restarts=1 destructions=1` | 16 1 2 | baseline | 138,147 | 0 to 1 |
| | | 16 1 2 | local | 156,363 | 0 to 1 |
| | `configurations=2` | 100 1 90 | baseline | 164,768 | 0 to 47.64 |
| | `uploads=2 configurations=2` | 100 1 90 | local | 480,517 | 0 to 1 |
| `gossip` | `configurations=1 exchanges=2 restarts=0 destructions=0` | 16 1 1 2 | baseline | 278,366 | -0.69 to 1.62 |
| | | 1 1 1 1 | baseline | 253,692 | -0.38 to 0.88 |
| | | 100 1 1 90 | local | 122,936 | -0.17 to 1.24 |
| | the same and `uploads=1` | 16 1 1 2 | local | 709,798 | -0.16 to 1.62 |
| `late_gossip` | `exchanges=4` | 16 1 12 | baseline | 236,397 | -1.47 to 3.45 |
| | | 1 1 1 | baseline | 167,311 | -0.50 to 1 |
| | `exchanges=5` | 16 1 12 | local | 174,080 | -0.33 to 1.47 |
| | | 16 1 12 | blocking | 9,010 | 0 to 1 |

Two baseline searches were stopped after 170 s with no result: `gossip` with that last budget, and `late_gossip` with
five exchanges and equal weights. The factor 2.00 is the worst within these budgets, and is not a bound for more faults.

## What the code implements

| Rule | In the code |
|---|---|
| 2, 5, 10 | As stated. Rule 10 first waited only until the share was sent, which a lost delivery defeats. |
| 4 | Weight waits for the publish of a rebase, and a leaver's for that of its updates, but not for the whole sum. |
| 7 | An owner returns the part of the weight that its members have lost, less what others have gained. |
| 1, 6, 8, 9 | One rule replaces them. A share's scale is the weight that it was meant for, and it is credited only where at least half of that is: to the receiver's pending mass, or else to its group's sum. Otherwise it is divided among recently seen groups, or waits until the departure timeout (`groups/heavy_shares.py`). |
| 3 | Not implemented. |

A new owner also waits a quarter of a timeout for the previous owner's sum before it gossips.

The first version of the replacing rule compared a share with the connected weight. The census counts a lost member
for 16 rounds, and a group publishes before gossip has spread a share, so that version failed in four traces.

`tests/protocol/test_model_traces.py` replays the traces on the real code, with weights of 1,000, 900 and 1. It drops
messages, moves the stripe and skips timeouts; the peers choose every other step. So a factor of at most 1 means that
this schedule does not magnify, and not that none does. The table has the largest factor in any current estimate.

| Scenario | At a54f943 | Now |
|---|---|---|
| `forwarded_sum` | 500 | 1.00 |
| `weight_crosses_publish`, `counted_weight_leaves` | 237 | 0.53 |
| `gossip_to_smaller_group` | 237 | 1.00 |
| `crossing_gossip` | 2.99 | 1.00 |
| `regroup`, `handover`, `surplus_weight` | 1.00 | 1.00 |
| `weight_left_elsewhere` | 0.53 | 0.53 |
| `two_owners`, `publish_before_upload` | 1.00 | 1.00 |
| `late_returned_part` | 1.33 | 1.33 |
| `late_gossip` | 1.52 | 1.52 |
| `late_publish` | 1.99 | 1.99 |

## What remains in the code

Same model does not hold in the last three rows. The replays of `two_owners` and `publish_before_upload` did not reach
the model's violation, and no rule prevents it. The replacing rule itself allows a factor of 2. Nor is 2 a bound: the
fault search found 2.31 (seed 13832), after four partitions, where late shares and gossip reached one light group. It
found `same model` violated in 2 of 1,800 seeds at 71e27ba, by 1.48 and 1.29.
