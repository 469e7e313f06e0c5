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

An update counts as published again one publish after the answer, and only once the member has uploaded its own part of the sum.
Parts that belong to absent members are not awaited. They are absent together with their weight, so the others' mean is complete.

## Healthy peers behind a heavy restart

A report counted as a publish only if the group was "mixed". A dominant member that waited for a former owner kept it unmixed for
30 rounds, although every publish took place. Reports now count unless the publish was withheld. On seven real peers, `suspend`
and `leave` then took 1.3 rounds. Counting the waiting member as merged instead magnifies an update.

## Faults of the first version

The simulator's `published update` check failed for about 1 seed in 240. In nine of them the check was wrong: the marker had been in the
estimate, and the peer had since taken another group's. The others, and the [independent check](independent-check.md), showed these faults.

| Fault | Fix |
|---|---|
| Mass that arrived between a masked offer and its invitation was clipped away, and a coarse upload counted as whole. | An upload is repeated if its remainder exceeds both a step and a quarter of its limit, or if the limit was 0. |
| The former owner had forwarded the sum to a peer that then stopped. | An owner saves its last four forwards of each stripe. Its reply names the receivers, and the doubt moves to them. |
| A member without weight got no part, and the whole sum had gone to absent members. | For such a member, the former owner answers only once all parts have arrived. |
| A refund or a returned part went up to a third owner, while the doubt stayed with the first. | Returned mass copies the stripe's doubts to the member itself, from where they follow its next upload. |
| The outcome of a batch overtook the previous round's report, which then counted as its publish. | A report has its sender's sequence number. |
| Nobody dialed for the request. The wrong guess was that each end always has a share for the other: that share can be delivered before the answer is possible. | The member commits an empty share. Its outbox already has a backoff, and an uninstalled owner usually has such an outbox anyway. |
| Two doubts with one owner merged into one range, which included the published updates between them. | Only adjoining ranges merge. |
| After a restart, a returned share discarded the upload that was to settle the old updates. | That upload is repeated. |
| An owner that withheld a publish reported it to its members but not to itself, so its own `suspend` waited. | It reports to itself too. |

A doubt has the swarm time of its upload, and a forward has its own and that of the last publish before it. Without them, a member that
returns after a day would follow every rotation of ownership since, until it reached an absent phone. Each move raises the time, so it ends.

The `publication progress` check requires that a healed swarm with no lost or copied disk publishes every update within 60 rounds.

Three gaps remain, in each of which an update is reported early. A leaver's forwards do not pass to its successor. A receiver that refuses a
forwarded sum does not name the peer to which it returns it. And a part that has arrived may still be pending on its receiver.
