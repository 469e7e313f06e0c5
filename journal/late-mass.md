# Late mass

## The problem

Three failures of the [independent check](independent-check.md) had been written up as limits: an update of a heavy peer counted
1.66 times, a heavy stale peer pulled a current estimate from 0.63 to 0.14, and an estimate migrated from 0.1 was current at 3.7.
The general fault search hit the first in 11 of 16,000 seeds, too rarely to work with. A search with eight peers, groups of three or
four, one peer with up to 95% of the weight that updates in every round, and a fault in three rounds of four hit it in
**31 of 200 seeds** at ddbb0a9. `test_faults_never_magnify_the_updates_of_a_dominant_peer` is a small version of it.

All three have one cause. Every zero-weight share is a difference, `weight * (new - old)`, and is an average only for a receiver
that still holds `old`. No protocol can make the two ends agree that a share has arrived, so either one end blocks or a share is
sometimes credited late.

## Options

| Option | Result |
|---|---|
| Shares that carry their weight, as in plain push-sum | Always an average, but a destroyed owner takes its group's weight ([persistent groups](persistent-groups.md)). |
| The receiver returns a late share | The sender has moved on too, so the excess only changes sides. |
| Forward late mass to the heaviest peer | Loses it if that peer is uninstalled. A rebase and the publish that cancels it would travel apart. Does nothing for a migrated estimate. |
| Hold late mass until the departure timeout | Breaks Convergence for an hour after the heaviest peer is uninstalled. |
| A flag that spreads by gossip until it meets a heavy group | With many light groups it spreads faster than it is cleared. |
| **Credit it, track its weight, and withhold the publish** | Chosen. It moves no mass, so Conservation does not depend on it. |

Only the last was built. Withholding for *any* unspread late mass, not only stale mass, was built too and removed: a sum that
changed owner counted with its whole group's weight however small its values were, and delayed a `suspend` past six rounds.

## What each change gained

| Change | Failing seeds of the dominant-peer search |
|---|---|
| None | 31 of 200 |
| Track late weight, and withhold | 8 of 200 |
| Dissolve a sum into its members' pending mass when they must rebase. Forwarded whole, it arrived a round before the rebases that cancel it. | 18 of 1,800 |
| Ask the owner again after any share that was not installed, and judge a share by its base digest instead of by its sender | 1 of 500 |
| Upload a heavy correction at once, outside the upload phase | 4 in under 800, so no gain by itself |
| Save the heaviest peer, and never average two groups that count the same one | 7 of 3,000 |
| No gossip until a new member's previous group has dropped it; wait for any owner that has a correction | 8 of 4,000, and convergence went from 4.4 to 7.5 rounds |
| Remove that wait; divide a sum's late weight as its mass is divided | 8 of 4,500, in 5.2 rounds |
| Wait only until former owners have answered, and after a pause | 7 of 5,500, in 5.6 rounds |
| Only the swarm's dominant peer waits; abort an exchange whose offer is out of date | **1 of 4,000** (1.13 times), in 5.6 rounds |

Each row used new seeds, so small differences are noise. The waits were wrong twice in the same way: they also held back the
*negative* correction that would have cancelled a positive one already in a sum.

A member that its owner had dropped and counted again uploaded a returned part without the rebase that cancels it. That was six of
fifteen traced failures, and also bounced one upload between the two until the owner counted the member again.

## Absent peers

If the heaviest peer vanishes while a light group holds late mass, the connected peers' own average can exceed the update. If that
peer is destroyed, this average is the target and must be reached within 60 rounds; if it is only asleep, the average is a
magnification. Nobody can tell which. The wait is therefore 30 rounds.

The first version bounded only the memory of the heaviest peer, not the wait itself. On starved cores, with a round trip longer than
the round, owners declined each other's offers and every group withheld for 45 to 160 rounds. The wait is now bounded, late weight
is capped, and a declined owner backs off by a few round trips. Such a swarm still takes longer to become current than it did
before anything was withheld.

## What would make it exact

The accounting is a bound from weights alone, and it assumes that no large negative correction is outstanding. A few hidden
coordinates on each stripe, set and later cleared by the heaviest peers' recent updates, would travel with all mass and give those
coefficients exactly. An owner could then withhold only a mean that really exceeds 1, and most rules above could go. It needs
changes to the codec, the ledger and the masks, and was not built.

## Removing or replacing the rules

Prototypes made during the design review failed 17 of 150 seeds of the dominant-peer search without the late-mass rules, and 1
with them. Rate limits, partial publishes and forwarding to the heaviest peer all did worse than the rules too. So the rules stay,
and none is added.

One case cannot be fixed. If the dominant peer stays away, the others must reach their own average, which a late share can put
above the update's size. Shares that carry their weight avoid that, but then a destroyed owner stops its stripe for good.

## Traced failures

These seeds reproduce at 1d2111a. The first three fixes were each applied to that commit alone.

| Search, seed | Cause | Fix |
|---|---|---|
| General 701554 | A generation switch emptied a refused masked upload, so its sender advanced no cursor, and the entry in a clone's outbox counted as uncredited. The first guess, a lost refund, was wrong: the share had no mass. | Save the refusal of an empty upload too. The seed passes. |
| Dominant 838 | A member restarted during an exchange and got its part of the sum. The gossip share still counted as in time, because members were compared by peer id. The first guess, the halving of a stale share, was wrong: both halves arrived before the publish. | Compare incarnations. The seed passes. |
| General 701386 | A slow owner's own rebase waited seven rounds for a turn, while it gossiped a mean without it. | A heavy correction to the peer's own sum needs no turn. The negative update is gone; the seed still misses its deadline on saturated links. |
| Dominant 2337 | Weight left with a removed member, but its part of the sum went to its former holder, who stayed. | 72bab06 |

In the other four, the correction that cancels the excess is with a peer that is absent or has only just returned. They are not fixed.

| Search, seed | Served | Why |
|---|---|---|
| General 703812 | 1.473 | The dominant peer had been off for 79 rounds, and restarted a quarter of a round before the publish. The three light peers' own average was 1.31. Marking the returned sum as stale changed nothing. |
| Dominant 3229 | 1.902 | The dominant peer's rebase of -958 was in doubt with a paused owner, so the running peers' own average was 1.89. The peer held back the late share, as it should, until it began a handover, which must not wait for an absent peer. |
| Dominant 1917 | 1.080 | The restarted dominant peer held a weight of 167 at the old estimate, and had not rebased. The others' own average was 1.08. |
| Dominant 88 | 1.011 | Late shares of 56.6 reached a heavy group's sum 0.02 rounds before the one of -61.1 reached the dominant peer, which then waited for its former owners. The group gossiped that mean. |

In 703812 and 3229 the peers that had been running could not tell the schedule from one in which the absent peer is destroyed,
where a value above 1 is the target. In 88 and 1917 the dominant peer was running, so another wait could cover these schedules,
but not those in which it stays away.
