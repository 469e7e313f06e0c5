# A modulus for the batch's sum

## Problem

32 peers with 5M parameters each sent 16.6 to 17.2 MB until the worst was within 1e-3 (simulator, 131,072 parameters, seeds 0 to 2):

| Part | MB | Bits a value | Floor at this error |
|---|---|---|---|
| Uploads | 8.0 to 8.3 | 14.2 to 14.7, of which an aggregator does not send its own | The entropy of the batch's sum, about 2.3 bits less |
| Batch sums and halves | 0.9 to 1.0 | | Two of the four transfers of a stripe |
| Blocks | 7.6 to 7.8 | 12.5 to 12.9 | See [rounded blocks](rounded-blocks.md) |
| Everything else | 0.09 | | |

The modulus was twice the sum of the members' peaks. The sum of ten independent members needs only their root sum of squares.

## Options

| Option | Cost | Result |
|---|---|---|
| About 3 sigma and a masked repair table | 0.7 bit less than the choice below, by calculation | Not built. In a model of it, a correlation of 0.03 overloaded the table, so it needs the fallback too. |
| 5 sigma, and the whole upload again after a wrap | Twice the bytes for any correlated data | Not built |
| **5 sigma, a checksum for each frame, and residues modulo 3 and 67 for the frames that wrap** | 0.016 bit, and a round trip after a wrap | Chosen. No bit is sent twice. |

An extent still has one number for each segment. Sending both the RMS and the peak would have revealed how sparse an update is.
A member keeps its integers for the refinement. Inviting it again would have been stateless, but it could have sealed a new update
in between, and the two sums would then have differed by that update.

## Results

Uploads in MB, with seed 7 for the workloads that nothing was tuned on. The step is also a quarter larger, which accounts for
0.2 MB on average: the grid is a power of two, so it changes by 0.6 MB or not at all.

| Workload | Before | After | Batches refined |
|---|---|---|---|
| Reference | 8.0 to 8.3 | 7.1 to 7.5 | None |
| Mixed scales | 8.0 | 7.3 | 4% |
| Wide weights | 8.3 | 7.5 | None |
| A correlation of 0.1 between all updates | 7.9 | 7.4 | 21% |
| Zipf rows | 8.2 | 7.7 | All |
| Heavy tails | 9.5 | 8.9 | All |
| Small average | 11.8 | 11.1 | None |
| Equal small updates | 3.2 | 3.7 | All |

Equal updates lose, since their sum is as wide as the sum of the peaks and the factors 3 and 67 are coarse. Constant segments lose
up to 1.3 bits, because their peak is their RMS.

Members whose scales were too far apart for 63 bits used to be left out of a batch, always the same ones, so a held batch could never
fill. The grid is now coarser instead.

## CPU

Thread time in ms for 5M values in stripes of 625,000, the minimum of 7 runs on a busy machine:

| Stage | Before | After | Change |
|---|---|---|---|
| Rounding | 48 | 32 | One secret byte a value, and fewer passes for narrow integers |
| Encoding | 93 | 29 | A Rice code, 0.02 bit above the entropy where Huffman had 0.04; frames of 131,072 values |
| Decoding | 31 | 17 | The same. An author's two decodes of its own entry reuse the encoder's integers. |
| Masking | 171 | 64 to 103 | Frames. Page faults of the temporary arrays had been half of the time. |

"Before" already had the chunked conversion to integers. SHAKE-128 takes about 75 ms of an update. AES-CTR would need `cryptography`,
which has no phone wheels. Sharing the dither's low byte among all values failed the test of unbiasedness, so it repeats only
after 32,768 values. Raising the allocator's thresholds gained nothing once the frames were in place.

## Tiny variances

A variance far below its tensor's RMS could be rounded below zero. A finer grid only moves that limit, and a clamp cannot know the
sign. Fine segments are now rounded up, so every remainder is negative and the estimate is at least the exact value.
