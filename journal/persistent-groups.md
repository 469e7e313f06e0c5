# Persistent groups

## The problem

At 0f59222 an update entered its peer's estimate divided by whatever weight that peer held. With updates in every round,
the median current estimate was 1.1 updates from the target and the worst 38. Joiners made such errors permanent, and one
uninstall could erase other phones' updates. Every member also sent the whole model up and down for each step of mixing,
which cost 37 MB to 1e-3 at 1,000 peers.

## Who holds a publish that a member has not installed

An owner that publishes `d` owes each member `weight * d`. These options were compared on paper, and the second and third
also in the [model check](model-check.md):

| Option | Why not |
|---|---|
| Weight for each stripe, lent to its owner: plain push-sum, always convex | A destroyed owner takes its whole group's weight on that stripe, and later updates are magnified for good. |
| Members pay for a publish with their next upload or acknowledgment | Two large terms that cancel sit on different disks. The model check finds a violation within six steps. |
| The owner keeps the member's part, and releases it after a timeout | Released without the member's weight, it magnifies a heavy member's update. |
| **A committed share to each member** | Chosen. It needs a commit without a round trip, which led to [one-way channels](channels.md). |

The simplification that made the rest small was to separate *crediting* (`pending += weight * d`) from *rebasing*
(`estimate = new`, `pending += weight * (old - new)`). Installing a publish is both, and they cancel. A publish from a former
owner is only credited. A new, stale or lagging member only rebases. Neither needs to know the group, so conservation does
not depend on it, and an owner keeps no state for a member but its weight.

An owner's sum is stored apart from its own pending mass. In one vector, a restart could not tell the group's mass, which
must go back to the members, from updates that the peer is holding back.

## Weight

The first sketch moved weight between groups by whole-model shares. It was dropped before it was built: a group that lacks
weight merges with one that has a surplus, the surplus moves without payload, and the group splits again. Only a surplus
ever moves. If all members were levelled to one ratio, one heavy peer that returned without weight would block the updates
of its whole group.

## Steps

- **Random rounding with a fixed dither.** Each peer always adds the same pseudorandom offset to a given value. A remainder
  then rounds to zero again, so a sparse update costs only the values that it touched, with no record of which those are.
  "Upload if anything rounds to non-zero" also covers errors that all members share, such as the one from moving the
  estimate onto its grid, which a threshold on the RMS would let grow with the square root of the peer count.
- **Two publishes instead of five.** The first publish after an update is coarse, and the next is as fine as the groups agree.
  At 32 peers and 5M parameters that took 3.2 rounds and 12.3 MB in the first run on real processes.
- **Exact small tensors.** A running variance of 1e-12 beside others of 50 turns negative under any fixed step. Clamping at
  zero would be wrong for a tensor whose true average is negative. Sending all vectors exactly would add about 30% to a
  transformer's bytes (computed). So only vectors with no negative value are exact, and tensors of up to 64 values.
- **A float32 estimate.** It saves 20 MB at 5M parameters. Its rounding error goes to the pending mass, so mass stays exact.

## Timeouts

The release extended every wait on a connection whenever any bytes arrived, and needed four patches for lost replies. A
deadline from an assumed minimum bandwidth would fail on a slower link. Now a ping follows an overdue request: the stream
is ordered, so a request that is unanswered when the ping returns was lost, and no rate is assumed.

Components are level-triggered. Handlers record, and one `advance` after each batch does whatever has become possible.
