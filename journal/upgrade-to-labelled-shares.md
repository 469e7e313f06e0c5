# Upgrading old directories to labelled shares

## Problem

Releases up to 0.4 keep each piece of mass on one disk. A directory's held weight is not its joined weight: it is 0 after a suspend,
large on whoever took that weight, and negative after a rollback. A killed peer also has shares whose outcome only another disk knows.
Phones upgrade over several nights, and some never do. docs/disk-format.md has the result and its limits.

## Decision

The migration only replays and converts. All mass becomes open shares in blobs, and `upgrade/` adds each as one entry once it is due.
An entry's id is a hash of old ids, so two copies of a directory or of a share count once. The options below were argued, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Weight | The held weight, topped up to the joined weight at the directory's own estimate. A signed entry takes that back once announced surpluses cover it, in the order of announcement. | The held weight alone gives suspended phones a divisor of 0, or magnifies their updates. Weightless corrections need a reference vector that all peers share. Repaying in proportion needs many uploads, and can undershoot the divisor. |
| Open shares | Replicate only the questions and their answers. | Listing all cursors in the join: a peer in pairs has one for every partner that it has had. Asking the receiver directly needs both online together. |
| Trainers | One chain of progress, whose height orders models by trained distance, then by round. Its weight is [estimated from the distance](bugs/L382-old-training-dropped.md) since the installed model. | Averaging lets a sleeper pull the swarm back. A weight of 0 discards nights of old training once the upgraded peers take a step. An infinite one does the reverse. |
| Swarms that only average | No branch, so their average stays exact. | A branch for every directory would replace the average by one estimate. |

Replay dropped the accounts and the fork evidence, which change no mass. It therefore no longer checks that the accounts explain the weight.

## Evidence

- Each release's own fault search, and some protocol tests of 0.4, left about 490 swarms. Their logs replayed bit for bit, and their holdings
  matched the release's within 1e-12, except one at 3.8e-12. That check skips swarms with trainers or undetected copies.
- 100 simulated peers of 0.4, of which 50 had suspended, with 70 open shares: the weight was exact after 3 rounds, and the worst error was
  0.46 after 2 rounds, when all were current, and 5e-4 after 7. They replicated 238 notices. One run.
- `tests/upgrade/upgrade_processes.py 1d0bd08 groups average`, six real processes: error 1.8e-4, exact weight, mass drift 1.8e-15.
  With `train`, and old models at 0.49 to 1.52, no estimate dropped by more than 0.0035. One run each.
- At 5M parameters, migrating two directories of 108 and 125 MB took 1.4 and 1.3 s, wrote 60 and 80 MB, and needed 163 MB of memory.

The fixtures found two bugs of the engine: an author whose entries spanned over 63 bits was never published, and the first fix rounded them to 0.5.

## Open points

- A peer is current as soon as its own join counts, although much of the old mass may still be open.
- Every peer keeps every notice for good. No run had more than 100 peers.
- In pairs the mass is exact only to that mode's rounding, 3e-6 at worst in the fixtures. A share on two disks leaves one rounding remainder.
- If every surviving directory is a rolled-back copy, the swarm has no weight until a new peer joins.
