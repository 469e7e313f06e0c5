# One step of 5M parameters, stage by stage

**Problem.** 24 trainers with 5M parameters, links of 20 Mbit/s and rounds of 10 s made 0.64 steps a round without any fault. A trainer saves its next step once all 8 stripes have published the last,
so any cycle above a round lowers the rate. All figures are from a shared machine, of which these runs had 6 cores.

## Where the cycle went

Each stage was logged in 24 real peers. Times are in seconds, for the last stripe. The limit counts only links and round trips.

| Stage | Before | After | Limit for 24; 1,000; 20,000 peers |
|---|---|---|---|
| Last save to the owner's plan | 0.6 to 3.8 | Waits for the round | 0.1; 0.3; 1 |
| Invitation and projection | 1.1 to 2.2 | 0.4 to 0.6 | 0.3 |
| An aggregator receives its uploads of 0.4 MB | 2.1 | 2.3 | 1.9; 1.5; 1.5 |
| Refinement | 1.0 | 0 | 0 |
| Tree, holders, settling | 0.4 | 0.5 to 1, and twice 2 | 0.2; 2.3; 4 |
| Eight blocks of 0.24 MB reach everyone | 2.0 to 2.7 | 1.9 to 2.6 | 0.9; 1.5; 2 |
| The trainer wakes, trains and saves | 0.8 to 1.6 | 0.7 to 1.7 | 0.2 |

The "after" column is from 262b335b. dbf65264 and 3fa21a4c then ran alternately, for 8 rounds each. The second also has the new schedule of collections.

| Seeds 11, 12, 13 | dbf65264 | 3fa21a4c |
|---|---|---|
| Steps a round | 0.67, 0.88, 0.66 | 0.99, 1.00, 1.00 |
| CPU a step, with the script's work, s | 2.26, 1.80, 2.44 | 1.37, 1.12, 1.11 |
| MB sent a step | 6.5, 6.3, 6.3 | 5.8, 5.9, 5.6 |
| Median peak RSS, MB | 405, 390, 407 | 356, 357, 338 |

With 3 of the 24 links at 2 Mbit/s, the other trainers made 0.99 steps a round in one run of 12 rounds.

## The miss at 1,000 peers

The target of 0.9 needs a cycle of 11 s. One run at 52006897, with 5 peers on each virtual core, made 0.59 steps a round. One at 4423abaf, with 2.6, made 0.65, and its cycle was about 14 s:

| Stage | Seconds | What stands in the way |
|---|---|---|
| Plan to the last batch's sum | 4.7 to 6 | The median batch takes 3.3, of which 1.6 is its link. The slowest 1% of invitations take 2.3; their cause was not traced. |
| Tree and holders | 2 to 4 | Five or six sums in sequence, and three exchanges. Partial sums were not rounded yet. |
| Spread | 3.2 to 4.7 | Each hop stores a whole block before it forwards any of it. |
| The last trainers save and offer, and the owner waits for them | 2 to 3 | A step costs a peer 1.8 s of CPU there, and all peers compute in the same phases. |

Each stage waits for its slowest peer, and a step for its slowest stripe.

## What each change gains

| Change | By itself |
|---|---|
| Narrow normal integers need no bitmap of their zeros | Coding a stripe: 8 to 11 ms became 3.2, and decoding 5 to 10 became 2.3. Such payloads are 0.4% to 4% smaller. |
| The rotation runs in float32 and in two buffers. Its inverse does so only where every sum is exact. | 3.8 to 1.0 ms a stripe, twice a step |
| No mask of rows if all are selected; row energies in chunks; the upload keeps its integers | With the two rows above, an invitation fell from 35 to 18 ms, and applying a block from 29 to 18. |
| A saved step keeps its integers until its upload, if they have 16 bits | It saves a decoding of 2 to 7 ms a stripe, for 10 MB of memory meanwhile. |
| One word of SHAKE-128 gives several digits of a mask | Half of the stream for steps, and an eighth for a refinement. Plain updates have one digit a word, and gain nothing. |
| The modulus allows for the correlation of the last block | Steps with a correlation of 0.5 refined every batch, and now do so only before the first block. That saves a round trip, and about 1 of 6.7 bits a value. |
| Partial sums of compressed steps are rounded to at most 5 bits a value | A sum of 125 to 500 steps with a correlation of 0.5 has 7 to 9 bits. By calculation this saves 0.5 s at 1,000 peers, and adds up to 1% of noise energy at each level. In the simulator, four rounds of 256 such steps on 20 Mbit/s took 6.5 s on average instead of 7.0, their sums had 21% fewer bytes, and a block's error rose from 0.106 to 0.114. No training run has had it. With 50 real peers and synthetic steps, a block's relative error rose from 0.108 to 0.121 for nearly equal steps, and from 0.284 to 0.292 for independent ones. No bias showed. |
| Inner nodes of the tree are aggregators, with a fan-in of 4 | For 250 batches, 12 sums cross a link in sequence instead of 20, and 249 are sent instead of 290. At 300 simulated peers it gained nothing measurable. |
| A peer's position decides which stripe it may aggregate, from 50 offers. A stripe with too few such peers has larger batches. | 130 simulated trainers on 15 Mbit/s, two seeds: collections were 10.3 to 12.8 s apart instead of 11.6 to 16, and 9 rounds had 973 and 927 steps instead of 796 and 794. |
| Each aggregator moves to the previous batch | 100 simulated peers, median and last batch sum: 3.2 and 4.2 s became 2.4 and 3.6 with a step's bytes; 6.6 and 8.0 became 4.6 and 5.8 with a plain update's. A peer has about 16 connections for uploads instead of 9. |
| A peer's downloads start one after another | 64 real peers, 50 ms round trips, blocks of 0.48 MB, three alternating runs: the last copy took 3.84, 4.03 and 4.10 s instead of 4.26, 4.41 and 4.59. The simulator showed no gain with blocks of 0.24 MB. |

**The correlation.** The owner subtracts the variance of independent uploads from that of the sum, and writes the rest into the block, for a step weight of 1. The aggregator scales it by its batch's weight.
It only ever widens the modulus, so uncorrelated steps cost what they did. Sparse rows are left as they were, since 6% of their batches refine.

**Why aggregators move.** In a batch that all stripes share, each member uploads to each other one. A request then waits on its connection behind the sender's own chunks, for up to the whole upload.
A priority for small messages would need control of the kernel's send buffer, and would still wait for a chunk, which takes 0.45 s on a ninth of the link.

## The spread

A fluid model of 1,000 peers with 6 neighbors and 35 ms a message gave these seconds until the last peer has all 8 blocks:

| Policy | 0.24 MB | 0.54 MB |
|---|---|---|
| 3 downloads share the link, and others are refused | 4.25 | 7.1 |
| 2, 5 or any number | 4.7, 4.1, 6.2 | 7.4, 7.5, 12.9 |
| Retries three times sooner; a notice when the link is free | 4.1; 4.2 | 6.9; 6.9 |
| An unbounded queue instead of refusals | 8.6 | 13.1 |
| **3 downloads, started one after another** | 3.6 | 6.3 |
| 5 of them | 3.4 | 6.05 |
| The first chunks follow the reply unasked | 3.7 | 6.5 |
| No latency at all | 2.9 | 6.0 |

On real peers, 5 downloads were no faster than 3. Unasked chunks would be wasted on callers that have cached the payload, and would confuse the link's meter.
**Not built: serving a block while it arrives.** A block of steps is two chunks, so it needs smaller ones, and each message costs both ends about 1 ms. One slow peer would then also hold all below it.

A peer that has installed a whole branch can pass on only that. With 3 of 24 links at 2 Mbit/s, 22 branches were sent in 17 rounds, about one for each stripe of those three, so this is left as it is.

## Rejected: two steps in flight

A trainer with long intervals already trains one while its last step is in flight, so a second would make the delay 2. One with short intervals would save two steps from one base, which together move the model by at most their mean.
Neither learns faster.

## Wrong guesses

- The stages' CPU was expected to fall to a third, from warm measurements of single functions. It fell from 0.83 to 0.52 s a step. The rest is about 60 passes of 0.5 to 2 ms over each stripe, which miss the cache.
- For a plain update, the arithmetic is not the larger part. It takes about 0.55 s, and about 350 batches of messages take more.
- Aggregators were first assigned only from 160 offers, since smaller swarms seemed to have equal offers in all stripes. One dropped batch makes them differ. The index rule then gave some peers three stripes, whose batches were dropped in turn.
- The first limit for the uploads assumed 0.3 MB. They have 0.44 MB with correlated steps, and a swarm of 24 has batches of 12.
