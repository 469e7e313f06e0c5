# What every peer pays

With one stripe of 32,768 parameters and rounds of 10 s, a trainer used 0.17 s of CPU a round among 2,000 peers, and 0.2 s among 20,000. The target was 0.07 s, with ten reads of the status a round.
The start cost each of the 20,000 peers 4.2 MB, and their [first steps flooded the map of joins](bugs/first-steps-flood-joins.md).

## Where the time went

These are means over 56 real trainers on 4 cores, with rounds of 4 s, from timers of thread CPU around each function. The whole process used 87 ms a round, and 34 ms when idle.

| Part | Times a round | ms a round |
|---|---|---|
| A full `advance` of the core | 30 | 26, of which 8 mask, upload and apply the model |
| Receiving, with TLS handshakes | 39 | 8, of which 5 are handshakes |
| Decoding, handling, encoding and sending messages | 37 each way | 14 |
| The event loop and the rest of each batch | 179 iterations, 44 batches | 19 |
| Reads of the status and the estimate | 15 | 4 |
| Saving the step, and the log | 1; 3 records with a sync | 5 |
| The application's threads | 100 wake-ups | 10 |

Apart from the TLS handshake, no function has more than 3% by itself. An `advance` with nothing to do took 0.6 ms, and a status 0.27 ms. The likely reason is that a peer wakes about 200 times a round, each time with cold caches.
With 8 stripes and 262,144 parameters, a round cost 330 ms, with 71 advances and 65 reports.

The wrong guess was that a peer scans its tables of 20,000 rows in every batch. With that many synthetic joins and authors in 40 real peers, the first function to touch them, `searchsorted`, had under 1% of the profile.

## Changes

A status or a receipt is read between batches, unless one is due. A waiting `wait_for_estimate` no longer advances the core in every batch. Documents are applied only when they have changed.
A stripe's version is built once, a partial report is encoded once for all neighbors, and a peer decodes its own join once.

Three versions ran at the same time on the same 4 cores, with 40 trainers each and rounds of 10 s, for three seeds. The figures are the median peer's ms a round.

| Version | Training | Idle |
|---|---|---|
| dbf65264 | 80, 93, 88 | 33, 37, 36 |
| 47020863 without these changes | 79, 87, 84 | 28, 32, 31 |
| 47020863 | 71, 80, 78 | 25, 27, 26 |

Long manifests and lists of joins now omit the bytes that are equal in all rows (`base/columns.py`). A union or an overlap test of a block that continues its authors needs no sort.
These are for synthetic tables of 20,000 rows, as medians of 15 runs:

| | Before | After |
|---|---|---|
| A join on the wire, of which each peer receives 2.7 copies at a start | 64 bytes | 22 bytes |
| A joined author in a block; an author of a first step | 24 bytes | 8; 11 bytes |
| Packing and unpacking a manifest | | 0.3 ms each |
| Applying a block with 90% of the authors; with 5% | 5.7; 1.9 ms | 3.7; 1.0 ms |
| The manifest of a later block with 90% of the authors | 1.8 kB | 1.8 kB |

A peer keeps recent blocks up to the size of the whole branch. That size omitted the manifest, which with so small a model is most of it. A peer that was two blocks behind therefore fetched 650 kB.

## What stands in the way

The target is missed. Among 20,000 peers on slower, shared machines, a trainer still used 0.12 s a round at fc483663, and 0.03 s when idle. What remains is flat, and follows the number of wake-ups:

| Not done | Most that it could save, of 80 ms | Why not |
|---|---|---|
| Returning the last status from the caller's thread | 6 ms | `is_current` depends on the time, and could be a round out of date. |
| No full `advance` for the overlay's messages | 2 ms | The components share one timer, and read each other's state. |
| No polling for interrupts in the trainer's waits | 3 ms | A signal handler that sets the event could deadlock a real wait. |
| Payloads that are pushed, without a release | A fifth of the messages | Pulled chunks are what makes transfers resumable. |
| A longer pause between batches than 20 ms | Not measured | Every hop of a step would pay it. |

With 2M parameters, a round among 20 peers took 740 ms, of which 86 were in the kernel, with 9,800 page faults. Keeping freed arrays might avoid those, at the cost of a phone's memory.
