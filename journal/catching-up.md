# What a phone downloads, writes and holds

All figures are for 5M parameters, on a shared 32-core machine at a load average of 40 to 120. Bytes are reliable, and times are not.

## Catching up

**Problem.** A branch travelled as 20 MB of float32. The first step block went out as a whole branch, since nobody had its parent.
Lossless coding of trained float32 values gave only 16.7 MB.

| Option | Verdict |
|---|---|
| Keep exact values, and round only the download | Rejected on paper. Each returning phone adds an error of its own and passes it on, so replicas drift apart without bound. |
| A difference from the sleeper's values | Rejected on paper. The source lacks those values, and a new phone gains nothing. |
| Round at checkpoints, and send the blocks since | Rejected on paper. Every peer would hold a coded checkpoint, and 8 blocks add 3 MB. |
| **Round after every block, with a shared dither** | 7.0 to 7.4 MB. Replicas stay equal bit for bit. |

The block's writer chooses the grids and puts them into the block, so replay needs no RMS, which is not bit-exact. A step is at most 2^-9 of the
tensor's RMS, and at most half the RMS of the values that the block changes. The second limit keeps the noise of fine-tuning below a fifth
of its steps, at one more bit a value for each halving.

FedAvg on Gemline's model and text, 8 authors, one seed, equal batches:

| Rounding | Perplexity at rounds 20, 40 | Branch, MB | CPU to round, encode, decode, ms |
|---|---|---|---|
| None | 106.79, 100.29 | 16.7 | 0, 200, 80 |
| **Default** | 106.79, 100.30 | 7.0 to 7.4 | 7, 70, 40 |
| 16 times coarser | 106.78, 100.29 | 4.5 to 4.9 | 8, 70, 35 |

The coarser grid adds in 40 blocks the variance that the default adds in about 10,000. It is not the default, because one block would then
move a tensor by 1%. No dense model was tried.

**The first branch** is now named by a digest, and a peer with the same model builds it itself.

**A wrong guess.** A new phone still downloaded 22.4 MB. Its sources had the joined model among their recent blocks, and sent it, although it
no longer counted. Forgetting those blocks gave 7.4 MB.

**Receipts.** A whole branch has only its last block's divisor, which gave a returning author a wrong `scale`. The reply now has the divisors of
the caller's pending steps, from the last 64 blocks. Beyond those the receipt keeps its expected scale.

**Not done.** After generation 0, a new phone also downloads the generation's model, and keeps it in memory and in each snapshot, although a branch replaces it.

## Spreading

In the simulator, with 100 public peers, a block took 0.56 rounds at the median and 0.91 at most, of 2.25 until 1e-3. The busiest peer sent 1.7 times
the median. So forwarding chunks as they arrive was not built. With 10% slow peers behind NAT, the slow ones set the time: each stripe has a fast and a slow block, and they
downloaded all 16.

50 peers, 10% slow, 80% behind home NAT and 14% behind symmetric NAT; seeds 0, 1 and 2:

| Version | Rounds to 1e-3 | Slowest block, rounds | Mean MB sent | Busiest over median |
|---|---|---|---|---|
| Before | 9.0, 9.75, 8.5 | 6.0, 7.0, 6.2 | 26.1, 28.3, 24.5 | 3.3, 2.9, 2.1 |
| Slow peers fetch two stripes at a time; an account replaces larger blocks; probing uplink | 9.0, 8.0, 8.75 | 5.1, 4.8, 5.3 | 26.5, 26.1, 24.6 | 3.3, 3.6, 1.7 |
| **Also no large reply through a relay for 1.5 rounds** | 8.25, 9.0, 8.25 | 4.8, 5.4, 5.0 | 24.3, 24.3, 24.3 | 3.4, 3.3, 1.8 |

The ratio did not improve. Peers behind symmetric NAT get every byte from or through a public peer, and there are over twice as many of them.

**Probing uplink.** A download used to stop counting by its age, so a slow link that did not know it was slow admitted ever more. Now it stops counting
once a later one has been delivered promptly, and otherwise further ones are admitted at doubling intervals. With a slow link as the only source for 8 peers
and 2 stripes, convergence took 11, 11 and 13 rounds, against 21, 20 and 10. With 8 stripes it took 6 to 7, against 6 to 8.

**Repeated replies.** Every poll got another copy of an inline reply that was still queued. Two public peers with 24 phones sent 1,500 MB where
300 suffice, and took 39 rounds instead of 12. A poll now asks for no reply while the last response is outstanding. The simulator's scaling makes inline
replies far larger than real ones, of at most 256 KiB.

## Disk

A snapshot codes its branches and the remainders of steps. The log's limit fell from 180 MB to 50 MB. Over 30 nights of 8 updates, the largest directory
had 80 MB, and an update wrote 1.26 MB, but recovery took up to 7.8 s. A snapshot after 27 step blocks raised the writes to 1.56 MB.
A snapshot is postponed if the state has grown so much that it would not be due for a snapshot of that size. Without that, the reference workload wrote 61 MB instead of 35.
An idle peer saves its clock once in 360 rounds, not in each. The simulator had relied on that record to check each peer once a round.

## Memory

| Change | Traced MB at the peak |
|---|---|
| A shared model aliases its payload | -20 |
| An account's mass is float32 if that is exact | -20 |
| The first unsealed update stays as it was submitted | -20 until it is sealed |
| An estimate is written stripe by stripe into its tensors | -20 to -40 during the call |
| The RMS and peaks of a step need no copies | -40 during the call |
| The cache and the last offer no longer keep the joined model after the first block | -20 |

Peak RSS fell from 268 to 192-195 MB in the reference workload with 9 peers, and from 206-236 to 164-179 MB in training. The target of 130 is missed.
The interpreter takes 47 MB. A reference peer's state takes 80 more, and a trainer's 40, before the 20 MB of a call's argument or result.

**Failed: a float32 rounding remainder.** It saved 20 MB, but changed the total mass by 6e-12, and the checker allows 1e-12.

**Rejected: a fixed mmap threshold** of 2 MB. It gave 157 to 159 MB instead of 153 to 169, for 15% more CPU.

## A lone peer's updates

The 1.07 s of a lone `submit_update` was the wait for the previous update's block. A single call took 44 ms. Consecutive updates of a lone peer with a large model now
skip publishing until they pause, or anything reads: 690 ms a call became 70. Publishing still takes 0.45 to 0.6 s, against 0.05 in 0.4,
since a lone peer encodes its mass four times and decodes it five times, as it would in a swarm.
