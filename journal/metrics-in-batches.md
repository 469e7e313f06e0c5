# Fleet metrics in masked batches

Release 0.4 ran a [push-sum of its own](fleet-metrics.md) for metrics. Its first share showed a neighbor the phone's values (P3), its peer
count was an estimate (W12), and a dormant peer lost its values in `leave` or after a reopening (L152). On budgeted nights, 17 of 39
windows had no loss. Labelled shares have an owner, masked batches and manifests, so metrics now use those.

## The design

| Step | Module | Rule |
|---|---|---|
| Close | `state.py` | Each peer makes one entry of a window, with a random id: its totals, and a 1 for the peer count. |
| Activate | `notices.py` | A peer with values, or one that was read lately, floods the window's id. Otherwise nobody sends anything. |
| Collect | `author.py`, `collector.py` | Peers offer to stripe 0's owner. Once a round it has the offers added that none of its sums has. |
| Finish | `collector.py`, `history.py` | After 6 rounds the owner adds disjoint sums. Only that result spreads. Of two results, the one with more peers wins. |
| Stop | `stop.py`, `cover.py`, `forwarder.py` | A stopping peer masks its values among its neighbors. Any peer can hold a labelled sum, and forwards it to each new owner. |

## Options that were rejected

These were decided by reasoning, and not built.

| Option | Why not |
|---|---|
| A collector in the owner's `Term` | A transfer waits for a term's collections, and cancels its sums. Here a collection outlives the role, and its sum is forwarded. |
| A table that spreads after each collection | The difference of two versions is a late peer's value. Manifests would also cost every peer 24 bytes for each peer of the fleet. |
| Rounding to a grid, with a measured extent | An extent gives a segment's magnitude within 9%, and here a segment would be one value. Scales that are far apart also split a batch. Fixed-point digits cover all of `record_metric`'s range with one constant extent, for 14 digits a name. |
| The owner runs a batch for each stopping peer | It needs an owner and handshakes within the 2 s of `close`, and all of a morning's stops would go through one peer. |
| Neighbors put a copy of their values in a stopping peer's batch | Each would have to learn whether that sum counts before it uploads the rest. Giving away a fraction needs no feedback, and leaves cover for the next stop. |
| Two additive shares for two neighbors | Losing one falsifies the mean, as [measured before](metric-privacy.md). |
| Always count the peers | An idle swarm would pay a collection each minute. A read turns the count on for 16 windows instead. |

## What the tests found

| Symptom | Cause | Fix |
|---|---|---|
| 12 phones became dormant together beside one seed, and no window appeared. | The seed had no neighbor, and an isolated owner finished nothing. | It finishes a window for which it holds sums. |
| All 12 were exposed. | Each had taken its values before the others asked for cover. Waiting only when a neighbor reports that it is stopping changed nothing, since that report comes too late. | Each waits a random time of up to 1 s, except in `close`. In four seeds, 4, 3, 4 and 4 were exposed. |
| An owner that suspended during its collection lost its own values. | It had uploaded them to itself. | A stop waits for a running collection. |
| A restarted peer put a value into the previous window. | It closed no window in its first round (W153). | It does once it is current. |
| With one stop a round among 20 peers, 1 of 72 windows lacked one entry. | A member stopped after its `MemberReply`, and the attempt failed 8 s later. Another had uploaded and stopped in that time. | A ring has only members that are still connected. A second invitation also tells a member that its upload has failed. |

## Cost

One simulated run each of `benchmarks/fleet_metrics.py --nat --peers 200`. The first two preceded the fixes above, except that for the first window.

| Flags | Worst error of the mean, the example count and the peer count | Mean bytes a round of a peer, in all |
|---|---|---|
| `--names 0` | No windows | 6,028 |
| None | 0.01%, 0.09%, 0 | 6,877 |
| `--names 16` | 0.01%, 0.09%, 0 | 7,094 |
| `--churn-per-hour 2` | 0.8%, 3.6%, 4% | 13,340 |

Release 0.4 sent 890 bytes a round for metrics at 1,000 peers, and its count was off by 0.5%, or 3.9% with that churn.
In the worst window here, the owner had counted 199 of 200 peers when it was lost, and the next got 192 offers. A copy of the owner's sums on
one neighbor would have kept the rest. It was [added later](bugs/L412-stop-during-metric-batch.md).

The code did not shrink. `metrics/` and its messages have about 1,540 lines, against 944. Push-sum and its markers went, but exact digits,
retries, notices, and above all the masked stop (about 330 lines) are more than they were.

## Limits

- A peer that stops with fewer than two neighbors that have its names is exposed, and so is one that offers after all others. Both are counted, and [deferring their values failed](bugs/P3-neighbor-receives-own-metrics.md).
- An upload is lost if its aggregator fails after its author has stopped ([L412](bugs/L412-stop-during-metric-batch.md)). Cover is lost if the stopping peer crashes before it has passed the sum on.
- Two sides of a partition are never added, because their results have no manifests.
