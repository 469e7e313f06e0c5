# Growth

## Problem

Phones run short jobs for a year of one generation, and many are uninstalled. What does a peer then hold, and does any limit stop it?

## Short runs

`benchmarks/short_runs.py` simulates half-hour slots in which 4 of 40 phones run for 14 rounds, with one stripe of 2,048 values. A fifth of the jobs are killed. Nobody with an account runs between two slots, which is the worst case.
Each figure is the mean of the 50 slots before, in one run. The download is the sum of the coded masses, manifests, absorbed ids and joins.

| Code | Updates | Uninstalls a job | Slot | Accounts of living owners | Of destroyed ones | Tentative sums | Masses in memory, kB | Snapshot, kB | Download, kB | Of that, tables | Idle bytes a round |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.5 | Plain | 0 | 100 | 72.6 | 0 | 24.6 | 1,575 | 1,652 | 282 | 16 | 2,437 |
| 95c3fa69 | Plain | 0 | 100 | 10.3 | 0 | 2.9 | 216 | 261 | 54 | 12 | 1,808 |
| | | | 1,000 | 10.2 | 0 | 4.1 | 234 | 402 | 153 | 112 | 1,824 |
| | Plain | 2% | 100 | 9.4 | 1.0 | 1.5 | 196 | 265 | 78 | 12 | 1,810 |
| | | | 1,000 | 8.5 | 16.1 | 21.9 | 762 | 1,002 | 274 | 129 | 1,653 |
| | Steps | 2% | 100 | 10.9 | 3.3 | 0 | 8 | 24 | 13 | 5 | 1,940 |
| | | | 1,000 | 8.8 | 22.6 | 0 | 8 | 105 | 29 | 21 | 1,798 |
| 32ea0058 | Plain | 0 | 100 | 8.7 | 0 | 12.0 | 338 | 385 | 73 | 11 | 1,811 |
| | | | 1,000 | 11.8 | 0 | 13.1 | 408 | 582 | 178 | 112 | 1,965 |
| | Plain | 2% | 100 | 9.1 | 4.0 | 13.5 | 435 | 508 | 114 | 11 | 1,913 |
| | | | 1,000 | 9.8 | 25.0 | 58.5 | 1,528 | 1,798 | 400 | 131 | 1,868 |

About 10 accounts remain, since the last owner of a slot sleeps for 10 slots on average. On 95c3fa69, the tentative sums that were inspected were all neighbors' copies of the remainders of rounded blocks. Without uninstalls, the masses vary by about a fifth
between windows, and have no trend. The tables grow by 24 bytes for each run with a plain update. With steps, a branch also gains about 60 bytes for each slot, which the download column lacks, and a peer about 90 for each of its own receipts.

**On 32ea0058, a peer holds about 1.7 times those masses,** since there are 13 tentative sums instead of 4. Of 29 that were inspected, 23 were updates from before a restart that waited for a witness, and 6 were copies of remainders.
Without uninstalls, the masses of the 19 windows from slot 100 lie between 286 and 457 kB, with means of 370 kB in the first nine and 371 kB in the last ten. The two windows in the table differ by 21%, which is within that spread.
Each destroyed owner costs its account and 2.1 tentative sums, or about 3 stripes. At the start of a job, 0.4 of a phone's earlier updates are not final without uninstalls, at both slots, and 0.7 at slot 1,000 with them.

## A year

These states were built directly, with one stripe, and a new simulated peer downloaded them.

| State | Snapshot and download | Until the new peer has it, at 20 Mbit/s | CPU of two peers for one update | Idle bytes a round and neighbor |
|---|---|---|---|---|
| 1,000 joins | 0.09 MB | 3 s | 0.02 s | 123 |
| 876 destroyed owners, as if a tenth went each hour, with 87,600 joins | 7.8 MB | 9 s | 0.04 s | 373 |
| 8.76 million joins, which is 1,000 new phones an hour | 771 MB | 309 s | 4.7 s | 123 |

No limit is reached ([H365](bugs/H365-large-manifests-stop-peers.md)). But a phone cannot hold the last state, and with plain updates not the second either, where each account has a stripe of 2.5 MB or more.

## What is not bounded

None of these was built.

- **A destroyed owner's account** (H369). Its owner may be asleep, and return with later blocks, which replace the old sum. Adding that sum to another therefore needs either the sum itself, or agreement that the owner is gone and on one successor.
  With no quorum, two sides of a partition would both add it. A new generation removes these accounts.
- **The joins** (H8). Two maps merge without counting a weight twice only if they can tell which joins both have, and an uninstalled phone looks like a sleeping one. So each join needs at least its id and weight. Names and the rows of joins that have
  left could go at a new generation, which would save a constant factor at best.
- **Offline runs.** Each that saves a plain update keeps its own entry, 4 MB at 5M parameters, since a backup can be of any run and entries cannot be split. They could be kept on disk only.
