# Model generations

## Problem

After a bad release had poisoned the model, a corrective update was undone when two offline phones returned with their old
mass. Conservation, the main promise, was the obstacle: nothing could ever be dropped.

## What a switch is

Weight must survive and mass must not, including the weight in shares in doubt, in estates nested in those, in shares staged by
format 1, and in the debt of a disk that is later found to be an old copy.

| Option | Why not |
|---|---|
| A new swarm for each generation | Every device joins again, and the audit restarts. |
| Tag each inbox or outbox with its generation, and credit an old share for its weight at the receiver's estimate | The first plan. The weight arrives with mass that nobody contributed, so the target no longer follows from receipts. Tags also reach estates, archives and the fork rules. |
| **One linear map on each disk: every amount becomes `weight * model`. Shares move only within a generation.** | Chosen. No tag exists, and channels, accounts and lineages are untouched. Both oracles learned it as one rule for adding two amounts. |

Only the last was built. Its cost is that every peer keeps the model's pieces, and that a joiner downloads them before it adopts.
Without that, churn would remove the last copy that a late peer needs.

Wrong guesses:

- A switch first started a new incarnation, which wrote the 20 MB holding once more. It needs only a new mixer and new
  connections. The exception is a leaver that has committed its estate and so has no inbox: 500 seeds missed that, and a fixed
  seed of the test suite found it.
- The first design stopped a peer as soon as it saw the signed document. A publisher that is lost before anyone has the model
  would then stop the whole fleet. A peer now counts as outdated only while a partner has switched.
- Refusing to open a directory whose generation has another schema breaks a seed's unchanged command line, and an old app could
  never learn of a later rollback. The peer opens, and the calls that return tensors fail.

## Spreading the model

A random float32 model of 5M parameters is 16.7 MB without loss (8.6 MB in float16, 8.2 MB on a grid of 2^-11 like an exported
estimate). The floor is 0.67 rounds at 20 Mbit/s, and 6.7 for a slow peer.

Simulator, 200 peers: 10% slow, 70% behind home NAT and 20% behind symmetric NAT, 30% of punches failing. One seed, and every row
starts from the same swarm.

| Variant | Median peer, rounds | Last peer, rounds | Mean MB sent | Busiest MB |
|---|---|---|---|---|
| First version: rarest piece first, 3 uploads and 4 downloads at a time, tunnels last | 2.0 | 9.0 | 21.6 | 72 |
| Only peers that have the whole model serve it | 9.0 | 16.75 | 20.6 | 170 |
| No limit on uploads | 20.0 | 25.75 | 19.1 | 123 |
| 2 downloads at a time | 1.75 | 8.25 | 19.2 | 69 |
| No tunnel while a direct partner has a missing piece | 1.75 | 8.75 | 17.9 | 61 |
| That, and reconnecting to former members | 1.75 | 8.25 | 17.8 | 62 |
| The last three together | 1.75 | 7.75 | 17.7 | 63 |

We kept 2 downloads and the tunnel rule, which gave 8.0 rounds and 59 MB on a later revision. Reconnecting gains half a round for
slow peers only, and needs a timer of its own. Asking public peers last gave 57 MB in place of 59, and was dropped. The busiest
peers are public ones. With 1,000 peers of the same mix, the median peer took 2.0 rounds and the last 8.75; the mean sent was
17.6 MB and the busiest 83.

## Real processes

1,000 processes with 5M parameters, 20 Mbit/s and 50 ms, publishing two rounds after every peer had saved an update. Peers were
read every half round.

| Machines of 8 cores | Peers | Last switch, rounds | Note |
|---|---|---|---|
| 20 | All fast | At most 3.7 | Before masked uploads. Only 6 machines' summaries were kept, so the promises were not checked. |
| 20 | 10% slow | Over 11.6, when the run ended | The same. Of 300 peers, 85% took up to 3.0 rounds, 95% up to 10.1 and 99% up to 11.1. |
| 14 | All fast | 4.7 | Passed `pushsum check`. |

**Slow peers miss 10 rounds.** In a run of 40 processes their links were busy throughout, and they received 24.4 to 25.5 MB for a model
of 16.7, among it about 50 shares of the old generation. Every holder that switches also cuts the pieces that it is sending. The
simulator starts from a quiet swarm, and so showed 8.0 rounds. Not tried: leaving the old group once pieces arrive, which would
also close the connections that they arrive on.

## Fault search

About 2,350 seeds with the `generation` fault among others, over three revisions, gave 4 failures. Three had no generation in the
run. In the fourth a `suspend` waited for weight after an uninstall, 4 rounds after the last switch and after convergence.
We did not find its cause. On a later revision, 400 seeds of only `generation`, `uninstall`, `suspend`, `update` and `training` passed.

## Known limit

A peer downloads only the newest signed generation. If that one's model is lost, a peer that is two generations behind cannot
reach the one in between, until the operator publishes again.
