# Keeping the average when most weight stops

## The problem

At 7888a9b, mass stayed exact when most phones were killed, but the survivors' model went wrong while marked current. Two public
peers of weight 1 moved by over 300 training steps after three phones of weight 5,000 had stopped. On 20,000 processes that had
reached 4e-4, the last running ones drifted to 7e-2.

Every rounding remainder was small only for the weight that was connected when it was made. An upload's step grew with the
swarm, and an owner rounded a returned part for the whole group. The remainder was later published over whoever was left.

## Options

The first four rows were measured with prototypes on 7888a9b, with a check that stops the heaviest peers of a converged swarm.

| Option | Result |
|---|---|
| No change | 14 of 144 seeds fail |
| Never upload a remainder again | A tensor that shrinks, and phones that are online in shifts, miss 1e-3 |
| Keep the coarse step, store each remainder, and release it while half of its weight is connected | No added bytes, 40 MB more memory, 2 of 144 seeds fail |
| **Round for the weight that keeps the remainder, and withhold mass that was meant for absent weight** | Chosen. 274 of 274 seeds pass |

The cost is in the uploads (`pushsum simulate --peers N`, one seed):

| | 7888a9b | With these rules |
|---|---|---|
| 32 peers: MB to 1e-3, of which uploads | 16.5, 9.9 | 19.9, 13.3 |
| 300 peers: error after rounds 2, 3 and 4 | 0.053, 1.7e-3, 4.7e-4 | 0.12, 0.012, 3.7e-4 |

On real peers it is larger than the prototype's 23 to 30%. With these rules, `gemline-reference.toml` on 20 machines took 28.8 MB and 7.9 rounds,
with 18.6 MB of uploads. Two causes are likely, and neither was measured alone. A masked batch has one step, which its lightest member now sets.
And the peers made 40,017 uploads of their 32,000 stripes. These were the figures of 7888a9b, all but the last without masks:

| Scenario | Seed | Machines | MB sent per peer | Rounds | Busiest peer's bytes over the median | Peak RSS, MB |
|---|---|---|---|---|---|---|
| `gemline-reference.toml` | 0 | 125 of 2 cores | 13.5 | 4.1 | 1.7 | 167 |
| | 1 | 20 of 8 cores | 13.2 | 4.4 | 1.5 | 166 |
| | 2 | 20 of 8 cores | 11.9 | 4.9 | 1.5 | 171 |
| `gemline-slow.toml` | 0 | 125 of 2 cores | 26.3 | 14.6 | 2.0 | 161 |
| `gemline-reference.toml`, masked | 0 | 20 of 8 cores | 17.8 | 5.7 | 1.8 | 184 |

## One weight for the pending mass

The prototype withheld a heavy peer's remainder by a threshold on its RMS, in two branches of the upload. That could not also let
a step through: a phone of weight 1,000 in a group of weight 2 would upload last night's remainder with it, 500 times magnified.

Now the pending mass has one weight that it is meant for (`PendingWeight`). Lowering that weight turns the older mass into a
share to the peer itself, which the rule for heavy shares already keeps, archives and hands to a successor. This replaced the
threshold, the member flag `has_weight_timed_out`, and the leaver's special scale. It also closed a hole: a peer that was handing
over reported a joined weight of zero, so its group took any update from it.

A share that waited was credited and committed again in every round. With no timeout that would have written it to flash for 30
days, so an outbox whose shares all wait is no longer read.

We considered never publishing an update that outweighs its group. Stability would then have no exception, but after an uninstall
the remaining peers would never reach their target. Updates therefore still go up after the departure timeout. Steps do not,
because a trainer's steps are defined by the connected peers and not by the target.

## Two bugs behind the dominant-peer seeds

- Seed 97 of 7888a9b (1.23 times). Weight moved during a publish, which left +996 on one member and -995 on another. The first
  went through its peer's own outbox on the way to the sum, and every share from that outbox counts as stale, so it was halved
  and the two no longer cancelled. It is now credited to the sum directly. That change alone makes the seed pass on 7888a9b.
- A restart forgot late weight that had arrived by gossip in the same round (1.13 times). It is now saved with the share.

Seed 201989 of the general search was a livelock of merges and splits; see [saturated links](saturated-links.md).

## The lower bound

A bound of 0 on an update's coefficient failed 21 of 1,000 seeds, down to -0.48, often after plain joins of heavy peers. An owner
counts a new member at the group's estimate until its rebase arrives. A split or a gossip exchange in between leaves the whole
correction with less weight than it was for. Counting a member in each stripe only from its rebase would remove those cases, and was
not built. Late gossip shares would remain. The bound is minus the update's peak coefficient instead.
