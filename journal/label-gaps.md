# Label gaps

## Problem

An entry covered all labels since its author's last one, and each run jumped to the wall clock. Of two disks with one id, the one with the later clock thus covered
the other's labels, whose updates were then taken for published. [L160](bugs/L160-labels-behind-the-clock.md) needed a wrong clock. Fault seeds 201141 and 201676 did not: a snapshot
from before an update covered that update on a later copy.

## What is possible

A restored disk with a pending update must learn whether its original has had that run, and so published the update. The original's disk may be gone, so the answer
must be in the manifest. A backup can be of any run, so an exact answer for all of them takes some bits for each run, without bound. A bounded manifest can be exact
only for some runs, and must use the clock for the rest.

## Options

None but the last was built.

| Option | Result |
|---|---|
| A new peer id when the clock is behind the disk's labels | It misses a clock between the backup and the original's last start. Each false alarm orphans the peer's accounts. |
| An author id for each offline run | A row for each such run, for good: 3.8 MB a day if 20,000 phones have one a day. |
| The same for a peer's first few offline runs | The protection runs out. |
| **A gap before each run's labels, and the oldest gaps are filled** | Chosen. |

## Design

A resumed run starts its labels at a random one, at its first plain update. Two disks then issue disjoint ranges, and neither covers the other's.
The author fills old gaps with entries of no mass, in the same upload. It keeps the gap of its last run that was current at that update, and those of its last 4 that were not.
Only the latter can follow a restore unnoticed, since a current run has seen its original's labels.

A copy's range can fall into a filled gap. It then finds the label before its own range in the manifest, which its own lineage would have left unused, and takes new labels.
If the range is older than all gaps that are kept, the original may have had it and filled its gap, so it counts as published, as before.

## Cost

| An author's runs | Rows of 24 bytes in each stripe |
|---|---|
| Only training steps, or one run | 1, as before |
| Plain updates while current | 2 |
| Also plain updates before it is current | up to 6 |

Only gaps in the manifest are filled, so each run whose update is still pending adds a row until the next run.

## Later change

The filling of gaps lost updates ([L160](bugs/L160-labels-behind-the-clock.md)), and is gone. Each resumed run with a plain update keeps its row, as the argument above requires of an exact rule.
A gap before the first run would double the manifests of a new swarm, so that run still covers all labels up to its clock. Resumed runs add 2^60 to theirs.

## What failed

- With disjoint labels, a restore that had saved an update was no longer noticed, since nothing conflicted. It is now noticed by the original's labels in the gap.
- Its offline updates then stayed in doubt for good, and never became final. Those after a gap with the original's labels cannot be on the original, so they lose that doubt.
