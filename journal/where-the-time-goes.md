# Where does the time of an average go?

This entry is about 0.5. [A later one](twenty-thousand-trainers.md) has the same tables after collections stopped waiting.

**Most of it is waiting for other peers.** With 20,000 peers and 5M parameters, the last peer has the average after **89 s**, and the limit is about **3 s**.
A peer computes for 1.9 s, and its link is busy for 3.6 s. The rest is the owners' wait for offers, and a tree that waits for its slowest member.

## Method

`examples/scenarios/gemline-20000.toml` ran on 256 AMD EPYC virtual machines of 8 cores, with 20 Mbit/s for each peer and 50 ms round trips. Ten peers shared a core, so rounds were 30 s.
It [passed every check](twenty-thousand-peers.md). `checks.profile_period_s` read each peer's status and `/proc` every 4 s, so a time is late by up to that. `benchmarks/time_profile.py` made the tables.
Computing and waiting for a core are the scheduler's totals for all threads, so they can overlap the other columns. Disk is the share of samples with a thread in I/O wait. Sending and receiving are bytes over the link's rate.

**The limit.** An idealized peer sends 7.5 MB, which takes its link 3.0 s. The least CPU, 0.13 s an update, takes these cores 1.3 s, and could overlap that. The limit ignores the depth of any tree.

## 20,000 peers

| Phase, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Update saved | 6.0 | 6.2 | 18.2 |
| First stripe uploaded | 27.8 | 30.4 | 47.5 |
| Last stripe uploaded | 34.1 | 38.9 | 60.8 |
| First block applied | 66.1 | 66.5 | 74.5 |
| Last block applied | 70.1 | 74.0 | 89.2 |

| Up to the 90% | Mean s | Computing | Waiting for a core | On disk | Sending | Receiving |
| --- | --- | --- | --- | --- | --- | --- |
| Needs its client | 4.6 | 0.1 | 0.8 | 0.2 | 0.0 | 0.0 |
| Needs an invitation to a batch | 23.8 | 0.6 | 4.0 | 0.0 | 0.3 | 0.3 |
| Needs the other stripes' batches | 7.5 | 0.4 | 1.7 | 0.0 | 1.5 | 1.5 |
| Needs sums to reach an owner, and a block to come back | 30.2 | 0.5 | 2.2 | 0.0 | 0.9 | 1.0 |
| Needs the other stripes' blocks | 4.3 | 0.3 | 1.7 | 0.0 | 0.8 | 0.8 |
| Finished | 3.5 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| All | 74.0 | 1.9 | 10.4 | 0.2 | 3.6 | 3.6 |

| Peers, s up to the 90% | Computing | Waiting for a core | On disk | Sending | Receiving | On their 3 most common machines |
| --- | --- | --- | --- | --- | --- | --- |
| First 90% | 1.9 | 9.2 | 0.2 | 3.6 | 3.6 | 1% |
| Last 10% | 2.2 | 21.3 | 0.4 | 2.9 | 3.5 | 11% |
| Last 1% | 2.7 | 36.8 | 0.1 | 2.5 | 3.3 | 73% |

An update took 66 s from its receipt until its author's estimate had it, and 71 s at the 99th percentile.

**Why the last were last.**

- *The last to finish* were on slow machines: 73% of the last 1% were on 3 of the 256, and they waited four times as long for a core. That tail is 15 s.
- *The upload's tail costs more, since everyone waits for it.* 90% had uploaded after 39 s, the last after 61 s, and the first blocks came 5 s later. The 783 peers that uploaded after 45 s were on 237 machines and
  were not starved. But 146 peers on 7 machines had saved their update after 10 s, and waited 33 s for a core in the first minute, against a median of 6 s. We infer, but did not trace, that the late ones waited for those in their batches.
- *The first 24 s* are one rule: an owner starts when offers have paused for a quarter of a round, or one round after the first. Each owner also computed for 4 to 6.5 s.

## 1,000 peers, before and after the work on CPU and the start

`gemline-profile.toml` on 13 such machines, with the same density, rounds of 10 s and a profile every second. Those reads, and the checker's, are roughly 1 s of each peer's computing. Each column is one run, on other machines.

| Seconds: half, 90%, last | Before | After |
|---|---|---|
| Update saved | 3.6, 4.9, 6.1 | 3.5, 7.4, 17.0 |
| First stripe uploaded | 14.1, 16.3, 21.8 | 15.2, 18.8, 26.1 |
| Last stripe uploaded | 21.3, 38.5, 46.1 | 29.1, 31.1, 34.1 |
| First block applied | 33.2, 38.5, 46.1 | 37.1, 38.1, 41.2 |
| Last block applied | 50.1, 51.1, 51.2 | 51.1, 52.2, 57.2 |
| Up to the 90%: computing, waiting for a core, on disk, sending | 2.8, 20.0, 0.2, 5.3 | 2.4, 17.0, 1.0, 5.7 |
| MB sent, blocks | 13.4, 13 | 14.3, 16 |
| Why some stripes needed a second block | 8 calls timed out, and 340 uploads were repeated | No upload was repeated, but some updates were saved 17 s late |

The limit is 4.1 s, for 10.3 MB. **The changes did not shorten this run.** They removed one cause of a second block, and a slower machine supplied another.

## What stands in the way

- **A block costs every peer 4 MB, so waiting is the cheaper choice.** Going on without the stragglers would have saved up to 22 s at 20,000, and needed a second block: about 13 MB instead of 8.9. Bytes matter most
  to a phone, so only sums of steps drop stragglers.
- **Every offer goes through one owner for each stripe.** That takes it 4 to 6.5 s of a core at 20,000, which alone is over the limit. Batches would have to form without the owner, and that is not built.
- **A sum is forwarded only when it is whole.** A batch, three levels of the tree and three steps of push-sum follow each other, and each level receives up to 10 sums on one link. We compute about 9 s for that with idle cores.
- **These peers have a tenth of a core,** and wait five times as long for one as they compute. [CPU an update](resource-use.md) is still over three times its target.
