# What "published" means

## The problem

At 7888a9b a member forgot its unpublished uploads when a stripe changed owner, uploaded its empty pending mass to the new owner,
and took the next publish as proof. If the old owner had been killed, `wait_for_estimate` returned an estimate that lacked a
stripe of the update. A deferred stripe counted as published too, and after a restart every earlier update did.

## Options

None of the first three was built.

| Option | Why not |
|---|---|
| Keep one counter, and stop it at the first update in doubt | After one uninstall no later update is ever published, and trainers and handovers hang. |
| End the doubt when the member receives its part of the sum | An owner sends no part if it had published just before it stopped, or if it forwarded the sum. |
| Keep the doubts in memory | Phones on one power supply stop together, and the restarted member would be wrong again. |
| **Save a range of updates for each stripe and former owner, and ask that owner** | Chosen |

The old counter remains as `settled_update_index`, for trainers and handovers, so their timing is unchanged.

The former owner holds a request until it can answer, because one that suspends would otherwise be gone before the next poll.
Nobody dials for the request: each end already has a share for the other.

An update counts as published again one publish after the answer, and only once the member has uploaded its own part of the sum.
Parts that belong to absent members are not awaited. They are absent together with their weight, so the others' mean is complete.

## Healthy peers behind a heavy restart

A report counted as a publish only if the group was "mixed". A dominant member that waited for a former owner kept it unmixed for
30 rounds, although every publish took place. Reports now count unless the publish was withheld. On seven real peers, `suspend`
and `leave` then took 1.3 rounds. Counting the waiting member as merged instead magnifies an update.
