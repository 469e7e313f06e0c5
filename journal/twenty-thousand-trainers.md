# Do 20,000 trainers make a step a round?

**The questions.** One machine holds about 400 small trainers, or 30 with 5M parameters, so it cannot answer these.

1. Do 2,000 trainers keep their rate if none is public, also through an outage? (16 machines of 8 cores.)
2. Do 1,000 trainers with 5M parameters, whose tree and spread are deeper than those of 24? (24 machines.)
3. Do 20,000 with churn and slow peers, and what stands in the way? (128 machines.)
4. How long does the reference average take at 20,000? (256 machines.)

**With a small model, yes: 0.97 steps a round, from 0.25.** With 5M parameters, 1,000 trainers make 0.65. The reference takes 58 s, from 89, and its target is 38.
All runs had AMD EPYC virtual machines of 8 cores, 50 ms round trips and links of 20 Mbit/s. Each row is one run. They took about 970 core-hours. The changes are in
[block drafts](block-drafts.md), [the owner's load](owner-load.md), [failover](failover-time.md), [a peer's CPU](peer-cpu.md) and [full-size steps](full-size-steps.md).

| Run | Commit | Result | What followed |
|---|---|---|---|
| 2,000, one public | 52006897 | 0.97 steps a round. 8 steps were exposed, and the public peer kept 760 connections | P620; fewer shuffles and retries |
| The same | 6c29ab55 | 0.95. None exposed, at most 319 connections, 6 steps left pending | |
| 1,000, 5M, 5 peers a core | 52006897 | 0.59, on machines that were 75 to 98% busy | |
| The same, 2.6 a core | 4423abaf | 0.65 | Partial sums are rounded. Not run again |
| 20,000 | fc483663 | 0.97 with the outage. But every fault fell between two collections, so only 5 callees were dropped | Faults at random times |
| 20,000, the outage during a collection | 6c29ab55 | 0.90, and 0.97 outside that round. 5 steps left pending (H544) | |
| Reference, 2,000 | 4423abaf | **13.3 MB** and 49 s, since six stripes needed a second block | P543 |
| The same | 6c29ab55 | 10.6 MB, 36 s | |
| Reference, 20,000 | 46b55c66 | 8.8 MB, 58 s, and every check passed | |

## Steps at 20,000

The run at 6c29ab55 logged each block's stages, which costs the owner a little. **The limit** is one step a round. A step's latency is 1.06 rounds, and 1.3 for the slowest 1%, of which 0.7 to 0.8 are the stages below.

| A fast peer's step, s after the start | Saved: half, 90%, last | Published: half, 90%, last |
|---|---|---|
| First | 5, 9, 10 | 15, 25, 27 |
| Second | 15, 25, 26 | 25, 34, 47 |
| Fifth | 46, 55, 67 | 56, 67, 85 |
| Seventh, with the outage at 71 s | 66, 85, 95 | 85, 95, 107 |
| Twelfth | 128, 138, 139 | 138, 148, 149 |

| One block, s after the plan | Half | 90% | Last |
|---|---|---|---|
| Invited | 1.3 | 1.7 | 2.1 to 2.8 |
| Batch summed | 2.0 | 2.3 | 3.0 to 3.7 |
| Block written | 4.2 to 5.7 | | |
| Applied, s after that | 2.3 | 2.8 | 3.1 to 4.6 |

In 140 s, a fast peer computed for 2.0 s, its event loop waited 4.7 s for a core, and its link sent for 1.2 s. Otherwise it waited for its block, or for the next round. Disk time was not measured.
The 90% are a round behind the median because four in ten first steps came after the first plan. The last were dropped from a collection, or missed its plan, and took the next.
The outage cost the running collection, and a deputy planned the next one 6 s later.

## The reference average

It was [timed as before](where-the-time-goes.md#method). **The limit** is 19 s, for ten peers to a core, and the last update was again saved only after 18 s. The checker, which samples once a round, reports 2.2 rounds.

| Phase, s | Half | 90% | Last | 0.5's last |
|---|---|---|---|---|
| Update saved | 3.9 | 6.1 | 18.0 | 18.2 |
| First stripe uploaded | 14.1 | 14.5 | 27.1 | 47.5 |
| Last stripe uploaded | 23.1 | 26.1 | 30.5 | 60.8 |
| First block applied | 42.1 | 42.2 | 48.0 | 74.5 |
| Last block applied | 46.1 | 50.8 | 57.5 | 89.2 |

| Up to the 90% | Mean s | Computing | Waiting for a core | On disk | Sending | Receiving |
|---|---|---|---|---|---|---|
| Needs its client | 4.4 | 0.1 | 0.7 | 0.2 | 0.0 | 0.0 |
| Needs an invitation to a batch | 9.8 | 0.4 | 1.7 | 0.0 | 0.6 | 0.5 |
| Needs the other stripes' batches | 9.9 | 0.5 | 2.6 | 0.0 | 1.4 | 1.4 |
| Needs sums to reach an owner, and a block to come back | 17.4 | 0.3 | 1.1 | 0.0 | 0.8 | 0.9 |
| Needs the other stripes' blocks | 5.9 | 0.2 | 0.7 | 0.0 | 0.7 | 0.7 |
| Finished | 3.4 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 |
| All | 50.8 | 1.6 | 6.9 | 0.2 | 3.5 | 3.5 |

The last 1% waited 20 s for a core, against 6.4 s for the first 90%, and 63% of them were on three machines.

## On one machine

ab2b2f82 and b5fe6eff ran alternately, with three seeds, on an idle machine of 32 cores. The three workloads ran side by side, on 9, 9 and 14 cores.

| A fast peer's steps a round | ab2b2f82 | b5fe6eff |
|---|---|---|
| 24 trainers, 5M parameters | 0.94, 1.00, 1.00 | 0.99, 1.00, 1.00 |
| Their CPU a round, s, in three sampled rounds of each run | 1.5 to 2.2 | 1.1 to 1.4 |
| The same with 3 links of 2 Mbit/s | 0.64, 0.60, 0.70 | 0.90, 0.99, 0.99 |
| 200 small trainers, 10% slow links, churn and an outage | 0.85, 0.85, 0.77 | 0.96, 0.95, 0.94 |
| The outage's p99 latency, rounds | 2.7, 2.8, 3.3 | 1.55, 1.46, 1.53 |

So on these cores 0.5 already kept pace with 24 trainers. In the runs with 2 Mbit/s, slow peers could join after training began, which the comparison with the receipts does not allow for. It was off by 3 to 20% for both commits, so those answers are unchecked.

## What stands in the way

| Miss | Measured | Cause |
|---|---|---|
| 0.9 with 5M parameters at 1,000 | 0.65 | [The cycle takes 14 s,](full-size-steps.md#the-miss-at-1000-peers) since each stage waits for its slowest peer and stripe. 20,000 have a deeper tree, and were not run. |
| 38 s for the reference | 58 s | The last upload came after 30 s, since the last save came after 18. Sums and the spread then took 27 s: about six levels and ten hops each store a whole payload before they forward it. |
| 0.07 s of CPU for a peer | 0.12 to 0.18 s | [About 200 wake-ups a round,](peer-cpu.md) and no dominant function. |
| 1 s for an owner | 1.6 to 3.0 s | The same code takes 0.9 s without TLS, sockets and disk, on another processor. Each offer is still a Python object. The rest was not traced. |

## Noticed

- The reference at 20,000 exposed 119 of 160,000 uploads, as 0.5 did 126. It was not traced.
- Its largest peak RSS was 485 MB, against 254 in 0.5. That was [at the start, on the founder's machine](bugs/H801-founder-holds-sums-of-zeros.md).
- In the simulator, when 95% of 200 trainers go silent within 12 rounds, the p99 latency is 16 rounds, where 6.8 was recorded before. It is one run, and has [two causes](bugs/H800-survivors-split-by-speed.md).
- A trainer with 5M parameters wrote 16 to 22 MB a step, with its start.
- **Wrong guess.** We first read 0.6 s for the owner. That maximum left out the peers that were later paused, and so the owner.

## The cost of hiding late steps

598c397c keeps [a batch in reserve](bugs/H544-dropped-last-steps.md), forms [sums of 9](bugs/P821-sum-of-seven.md), and saves announcements. It ran alternately with 5d7e3ba0, three times each, on one machine of 32 cores:
380 real trainers with 32,768 parameters, a tenth of them slow, 14 rounds of 4 s, and no outage. Every run's model agreed with its receipts. The ranges are over rounds 2 to 12 of all runs.

| | 5d7e3ba0 | 598c397c |
|---|---|---|
| A fast peer's steps in rounds 0 to 13, in each run | 13.8, 14.0, 13.7 | 14.0, 14.0, 13.5 |
| Latency in rounds, p50 | 0.86 to 0.99 | 0.88 to 1.13 |
| p99 | 1.04 to 1.38 | 1.11 to 1.87; 3.1 in one last round |
| The model's move, in steps | 12.74, 13.36, 13.42 | 13.09, 13.36, 13.13 |
| GB sent by all | 1.19, 1.18, 1.19 | 1.27, 1.18, 1.19 |
| CPU seconds of the machine | 1,071, 925, 951 | 1,000, 1,046, 986 |

The reserve is 3% of these trainers, and so sets the p99. 20,000 were not run again.

## After the last fixes

The same trainers ran alternately for 20 rounds, with an outage of a tenth and the owner in round 8, on 32 cores that ran nothing else. In every run, all peers agreed with each other and with the receipts, and no step was unpublished, dropped or exposed.

| | 5d7e3ba0 | 058c4109 |
|---|---|---|
| A fast peer's steps a round, in each run | 0.98, 0.98, 0.99 | 0.97, 0.98, 0.97 |
| The model's move, in steps | 17.88, 17.98, 17.94 | 17.73, 17.89, 17.78 |
| Latency p99 in rounds 17 and 18; in the last | 1.1 to 1.4; 1.0 to 1.1 | 1.9 to 2.1; 3.1 |
| MB that a peer sent while training | 3.72, 3.84, 3.73 | 3.87, 3.95, 3.89 |
| Syncs of all peers, in thousands | 62, 62, 62 | 76, 77, 77 |
| CPU seconds of the machine | 1,381, 1,231, 1,183 | 1,338, 1,220, 1,208 |

The fixes thus cost about 1% of the steps, 4% more bytes and 24% more syncs. We did not measure which fix costs what.
