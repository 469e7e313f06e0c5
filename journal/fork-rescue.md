# Fork rescue

## Problem

A restored snapshot of an owner looks like a crash. Behind a partition with enough [witnesses](witnesses.md) it extends or absorbs an account that its original has extended. After the heal both sides have the
sum at the fork point, so only one can count. The other's updates were lost, whoever had saved them ([L3](bugs/L3-copied-disks.md)).

## What is possible

Let the sides be `F + A` and `F + B`, with disjoint `A` and `B`. The merge needs `F`: for any `D`, the history `F + D`, `A - D`, `B - D` leaves the same two sums and manifests, and has another total. Every peer that catches up with the restored disk has it for a moment, as does one that receives the resumed account.
Only the restored disk keeps it, or its successor after a `leave`.

- If no disk has kept `F`, no rule can rescue. A disk cannot know which start followed a restore, so an exact rule keeps a sum for every start.
- If an entry is final on both sides, its mass is part of the overlap. Only its author had that, and has dropped it.
- From the heal until the owner has run, one side's entries are missing, or `F` would count twice.

## The model

`tests/model/fork_model.py` restores disks unnoticed, with no witnesses. A disk keeps the sums of its accounts and its pending entries at a start, and the losing account is replicated until some disk has the overlap.

| Starts whose sums are kept | Seeds of 3,000 with a fork | That lose an entry | That count one twice |
|---|---|---|---|
| 0 | 40 | 25 | 0 |
| 1 | 40 | 10 | 0 |

Of 600 seeds, keeping 4 or all starts rescued no more than keeping 1. The 4 that were still lost had the first two cases above, twice each.

## The product

| Option | Result |
|---|---|
| Only the run that has opened an account extends or absorbs it | No fork, but a stripe on every disk for each run. Not built. |
| The restored side always loses, and its owner saves the difference | Peers cannot tell which side was restored, and the owner may lack its side's last blocks. Not built. |
| One merged final account, as in the model | An author's retry could be final in the winner at the same moment, and count twice. Not built. |
| **The difference as a sum that is tentative for good** | Chosen. The rules for overlapping tentative sums then cover retries and a second rescuer. |

An owner keeps its sums, coded, when it uses its accounts before every member has been a witness. A dropped account stays as a rival, and spreads like any other. A heartbeat has a checksum of its block, since two sides of equal height never compared their accounts.

In a simulated search, a majority of 4 to 17 peers with the owner was restored behind a partition, both sides saved updates, and the partition healed. A fifth of the seeds used pairs, and a tenth rounded blocks.

| Code | Seeds | All updates count once | Peers differ after 40 rounds | An update is lost | One ever counts twice |
|---|---|---|---|---|---|
| 0.5 | 60 | 5 | 42 | 13 | 0 |
| With the rescue | 300 | 298 | 0 | 2 | 0 |

In both losses the restored owner had restarted again, and replaced its sums.

## Cost

A peer that has resumed accounts keeps one coded copy of them, in memory and in its snapshots, until it next does so. A leaver sends that to its successor, which keeps it until it inherits another. A rescue leaves one sum of a stripe on every disk until the next generation, and so does a rival that nobody can rescue.
