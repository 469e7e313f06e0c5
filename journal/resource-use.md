# Where a peer's CPU, memory and disk go

**The problem.** With repeated plain updates of 5M parameters, directories reached 323 MB. An update took 0.78 s of CPU against a target of 0.25, a round
with 10,000 parameters 46 ms against 16, and an idle peer sent over 2 kB a round. At 10 peers a core, a peer computed for 2.8 s and waited 20 s for a core.

**The result.** Directories are 22% to 39% smaller, for more bytes written. Medians of CPU fell by a fifth in two workloads, whose ranges overlap, and not at all in the third. The CPU and memory targets are missed.

Three runs each, alternately, on 32 cores that ran nothing else. The host delayed half of the runs, most of all the first of the older version.

| `pushsum bench` | Figure | Before | After |
|---|---|---|---|
| Reference, 32 peers, 5M | CPU a peer, s | 1.37, 1.64, 1.80 | 1.21, 1.31, 1.45 |
| | Largest directory, MB | 94 to 96 | 71, and 100 in one run |
| | MB written | 32 | 51 |
| | Peak RSS, MB | 197 to 206 | 189 to 195 |
| Throughput, 8 peers, 5M, rounds of 3 s | CPU an update, ms | 804, 831, 973 | 848, 869, 940 |
| | Largest directory, MB | 222 | 174 |
| | MB written an update | 49 | 58 |
| Throughput, 100 peers, 10,000, rounds of 0.5 s | CPU a round, ms | 41, 45, 48 | 36, 37, 42 |

## Disk

The simulator reproduced the failure with 60 peers, a tenth of them slow, and a snapshot policy scaled to its model. **Faults were not the cause.** Without them the peak was 416 MB at an update
every 3 rounds, and with them 458; at one every 6 rounds it was 325. A snapshot had 102 MB: the shared model 20, the account 20, the author's rounding remainder 40, and an unsealed update 20. Each tentative sum
added up to 40. The log grew to two snapshots, and the next snapshot was written beside the old file, which makes four.

| Change | Gain |
|---|---|
| The log ends at one snapshot | Three snapshots at the peak instead of four. Snapshots then double the bytes written, instead of adding half. |
| Snapshots code the masses of accounts | About 13 MB for the final sum and 33 for a tentative one, for 20 ms an update |
| Tentative sums are float32 if that is exact | 20 MB of memory each |

Together they took that run from 325 to 227 MB, and its writes from 315 to 399 MB. The run of 1,000 real peers with power losses went from 323 to 198 MB, and passed.

Whole accounts are no defect by themselves: one is sent only if it is smaller than the missing blocks, or those have left the cache. The defect was the number of blocks. That run had 220 for 24 stripes of
updates, since stragglers and retries started a collection in nearly every round, with 1% to 5% of the authors. From 64 members, small collections of one kind are now 4 rounds apart. A trickle of 12 rounds then
takes 4 blocks, and a straggler waits up to 3 rounds longer. The simulator has no such trickle after power losses (160 peers: 72 MB before, 74 after), so **the gain under real faults is not measured.**

## CPU

py-spy counted syncs and idle threads, and fell behind with 16 processes. The figures below are from `SIGPROF` samples, weighted by CPU time, with the worker thread's jobs run inline.
The machine was shared, and the same pass over 5M float64 values took from 1.2 to 7.4 ms, depending on the other load.

| Change | By itself |
|---|---|
| An update is rounded straight to integers, which the coder and the upload reuse. It was converted twice more. | Answering an invitation: 154 to 117 ms an update |
| `decode_exact` neither clears its output nor scans it for a peak that the steps exclude | In the row above, and 5 ms for a model's blocks |
| An estimate is computed in cache-sized chunks, in its own dtype | 29 to 23 ms, for the reads in one update's profile |
| Repeated reports, chunks, forwarded offers and reading calls skip `advance` | Simulated, 116 to 58 calls of it a round during an update. On real peers a chunk request's batch fell from 1.2 to 0.6 ms. |
| The emulated link delivers input at once if it has room | About 50 ms a peer in the reference run. Real links gain nothing. |
| The old disk formats are imported on demand | 86 of 850 ms of imports |
| Smaller directories, above | **Costs** 28 ms an update |

The gains of the numeric changes are larger when memory bandwidth is short. On a quiet machine, the snapshots took back most of them.

An update of the throughput run now divides like this:

| Part | ms | Floor |
|---|---|---|
| The benchmark: generating the values, and reading estimates | 105 | |
| Masking | 114 | 43 to 52, for 20 MB of SHAKE-128 |
| Rounding, coding and keeping the remainder | 117 | 13, for the dither's SHAKE-128 |
| Applying blocks | 54 | |
| Adding for others, and settling | 36 | |
| Saving | 63 | |
| TLS and sockets | 75 | |
| Messages, polling and the rest, all in the interpreter | 240 | |

**What stands in the way.** The numeric parts alone take 320 ms. Each is a chain of NumPy passes of 1 to 3 ms, which only compiled code could fuse, and the standard library has no faster
cryptographic stream than SHAKE-128. Drawing five digits from 64 bits would save a fifth of it, and by our estimate spend as much on divisions.

The small model has no hot spot either. A round has 15 batches and 21 messages, half of them reports, and a batch that does nothing took about 1 ms. The largest parts are uploads 12%,
parsing and checking messages 7%, and saving 8%. Reaching 16 ms needs fewer wake-ups, such as one report for a block instead of a heartbeat and then a version. That delays heartbeats at every hop, and was not built.

## Memory

After three updates a peer had 214 MB: the interpreter and small objects about 60, the remainder 40, the shared model 20, the account 20, recent blocks 16, the last upload 10, and 46 of free heap.
A waiting update and a returned estimate add 20 each. So 130 MB is out of reach for plain updates while the remainder is exact.

As int32 it would save 20 MB of memory and 60 of disk. But we compute a drift of 6e-13 of the mass for each update, where the tests require 1e-14. Forty bits would meet that, and save 15 MB for several more passes. Neither was built.

## An idle peer

40 simulated peers with 8 stripes, without TLS, after 60 rounds:

| | Bytes a round | Renewals a round |
|---|---|---|
| Before | 2,925 | 19 |
| Heartbeats move to the start of a round, after 8 without a block | 2,592 | 13 |
| A stable view also shuffles in only a quarter of the rounds without a dial | 1,949 | 13 |

They wrote nothing. A real peer in a swarm of five still wrote 339 bytes a round, 5 to 15 rounds after another had joined; we did not trace that.
Aligning after one heartbeat also cut the reports after an update from 33 a round to 19. But that moved a failover and epochs of pairs, and failed four tests; aligning after four still failed one.

## Two bugs that the new timing exposed

Both had tests that passed on their one seed, and failed on others before these changes too.

- Restarted witnesses confirmed a restored owner within 0.3 s, and it forked its account in 6 of 16 seeds, although a running peer with the later blocks dialed it within a round. A majority now confirms only after 1.5 rounds: 0 of 16.
- An idle peer never synced its contacts, so a power loss could remove the only one that was no seed, in 3 of 8 seeds. The first 8 are now synced.
