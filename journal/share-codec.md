# Share codec

## The problem

Bytes are the headline figure, and nearly all of them are shares. float16 costs 16 bits a value, and 8-bit blocks never
reach 1e-3 (last table). Modulo coding against the receiver's estimate converges geometrically. In its plain form,
whole bit planes with a checksum a block, it was estimated at 4.1 bits a value for a step of half the RMS distance,
where the entropy is 3.06. The budget was 60 ms of CPU for 5M values, in NumPy only.

All timings are CPU time on a 32-vCPU AMD EPYC virtual machine with NumPy 2.4, shared with other jobs. The same code
ran up to twice as slowly from one minute to the next, so only alternated runs are compared.

## What each layer gains

5M normal differences, step 0.5, frames of 2^17. Quantize, encode and decode, 15 alternated runs, all cores busy:

| First pass | Bits | Best / median / worst ms |
|---|---|---|
| Modulus 32, the smallest power of two that needs no repair | 5.00 | 47 / 65 / 88 |
| Modulus 22, mixed-radix packing | 4.46 | 48 / 69 / 84 |
| Modulus 11 and a repair table | 3.70 | 83 / 115 / 148 |
| Modulus 10, parity checks and a minimal table | 3.53 | 96 / 143 / 194 |
| **Modulus 9, parity checks and a minimal table** | **3.48** | 105 / 157 / 322 |
| Modulus 8, parity checks and a minimal table | 3.45 | 139 / 183 / 229 |

Modulus 9 was chosen because bytes rank above CPU, and 8 buys only 1% more. The 3.48 bits are 3.17 of residues, 0.26 of
parities and 0.05 of table. **The CPU budget is missed**; only the first two rows come near it. In `lattice_plan.py`,
raising `_PARITY_SPAN` or `_MIN_PARITY_SIZE` moves up the table with no change of format.

- **Mixed radix.** Whole digits in a 64-bit word would waste up to 0.18 bit (modulus 12). Merging halves and emitting
  bytes wastes under 0.005 bit, plus at most 32 bytes.
- **No block checksums.** A 128-bit digest a frame decides alone. Block-level information is paid for only in the
  request for a failed frame.
- **Parity code.** Three layers, with checks that are columns of a reshaped array, so there is no gather. At a rate of
  0.2, four layers left about as many errors as three (13-40 against 27-56 a frame) and took 11% longer. Two layers
  left about 500, more than the minimal table holds. Decoding stops when the table can finish the job.
- **Parities for small frames.** From 8,192 values on they pay: 3.94 to 3.75 bits at 10k values, for 0.4 ms.

## The repair table took three tries

| Peeling rule | Result |
|---|---|
| Accept any match whose three cells are nonzero | 0 of 20 frames corrected at 0.5 errors a cell. A false match empties a cell, which then vetoes the real errors in it. |
| Distinct weights; errors of 1 first, larger ones after an idle sweep | 19 of 20 at 0.7 for errors of 1, but 1 of 60 at 0.6 with larger errors |
| Accept at once any magnitude that has few patterns; 40 sweeps, not 24 | 56 to 60 of 60 at 0.68 |

A wrong guess: I blamed the second row on stopping sets from evenly spaced widths. Uneven widths changed 1 of 60 to
5 of 60. The real cause was the sweep limit, used up by idle sweeps. The uneven widths stayed for a small gain under
the final rule (176 against 169 of 180 at 0.68).

Two failures ended in a raw frame, 38 bits a value. A retry with the same table width met the same stopping set; now
the width grows with each request. And unfinished peeling left false errors of 19 and -19 that cancelled in the block
sketch; now it keeps only small corrections, and the last coded pass corrects magnitudes up to 32.

## Uneven data

**Starting low does not pay.** I expected a small first modulus and a per-block second pass to win on sparse data.
Bits a share in a 16-peer simulation, with 8 buckets a block in requests:

| First pass | Normal | Zipf rows | Heavy tails | SGD | Adam |
|---|---|---|---|---|---|
| Full, with both codes | 3.64 | 3.95 | 3.88 | 4.15 | 3.70 |
| 0.7 x the distance, no codes | 4.49 | 4.18 | 4.42 | 3.88 | 4.33 |
| 0.3 x the distance, no codes | 4.50 | 4.37 | 4.46 | 3.99 | 4.40 |

Only SGD gains, by 7%. The likely reason is that rounding makes differences dense after one exchange. So the sketch
has no sparsity detector, and the first pass always assumes normal differences. Changes to refinement, each alone:

| Change | Gain |
|---|---|
| 4 buckets a block, not 8 | 0.08 bit on sparse, heavy-tailed and SGD data; more second refinements |
| Expect 2.5% errors after a refinement, not 1.5% | SGD: 4.20 to 4.13 bits, and second refinements from 35 of 70 shares to none |
| Pool the variance of similar blocks | Nothing on these workloads. With the distance 30% too low, one refinement suffices. |

A distance of zero, or 30% to 70% too low, costs 4.8 to 5.0 bits and one refinement. One that is 1,000 times too low
costs 14.6 bits, where the entropy is 12.0, and two refinements.

## Sketch

One sign for each row would allow a matrix product, but a constant difference would then have one degree of freedom.
Each value has its own sign. A fixed bucket width still gave 8% error on a constant vector and 7% on a rank-one
matrix; a width that varies by chunk brought both under 6%. The first pass adds one standard error to the distance.
With 1.5 it cost 0.04 bit more than with 0.7, at which 2 of 150 shares needed a refinement.

With 300 tensors the 8 kB limit leaves few buckets each: 3.68 bits, and a small refinement in 18 of 20 shares.

## Deltas

Huffman coding of 4-bit pairs with zlib, after splitting off a nearly uniform remainder:

| RMS in steps | 0.3 | 0.7 | 1.5 | 2 | 3 | 4 | 50 |
|---|---|---|---|---|---|---|---|
| Bits | 0.72 | 1.66 | 2.69 | 3.09 | 3.68 | 4.09 | 7.73 |
| Entropy | 0.55 | 1.65 | 2.66 | 3.06 | 3.64 | 4.05 | 7.69 |

That leaves 1% for a better coder, so none was tried.

## Time against the roofline

`python benchmarks/time_codec.py`, 5M values, all cores busy. Reading 40 MB takes 2.1 ms, and casting it to a new
float32 array 2.7 ms.

| Stage | Memory roofline | Best / median / worst ms |
|---|---|---|
| Two sketches | 4.2 | 9.5 / 12.6 / 15.3 |
| Quantize | 2.7 | 6.6 / 9.7 / 17.2 |
| Encode | 1.0 | 11.5 / 18.0 / 69.8 |
| Decode | 2.7 | 72.3 / 98.0 / 157.4 |
| Encode deltas | 2.7 | 40.2 / 50.1 / 72.3 |
| Decode deltas | 1.0 | 18.0 / 21.7 / 43.5 |

A pair exchange takes 100 ms at best against a roofline of 11. The limit is not memory but NumPy: one operation on a
cached frame costs 0.1 to 0.2 ns a value in 32 bits and 0.03 in 8 bits, and decoding needs about 30 of the first kind
and over 100 of the second. No line dominates the profile. Closing the gap needs a compiled kernel.

- Frames of 2^16, 2^17 and 2^18 values: medians of 199, 163 and 147 ms. I expected the cache to favor small frames;
  the cost of each call matters more.
- Narrow words in the first packing levels, 16-bit residues and in-place rounding together: no gain above the noise.
- Integer division by a column and `np.minimum` with a scalar have no SIMD loop (100 against 3 microseconds for the
  latter), so both are avoided.
- Small inputs, best of many: 0.2 ms an exchange for 64 values, 0.9 ms for 10k.
- Peak memory at 5M: 21 MB to quantize, 6 MB to encode and 27 MB to decode, results included.

Forty payloads and their refinements, written with NumPy 2.4, decoded to identical intermediate states with NumPy
1.26 and with AVX2 and AVX-512 disabled.

## Against float16 and 8-bit blocks

`python benchmarks/compare_codecs.py`, 32 peers, to 1e-3, one seed. Synthetic models have 250k parameters. The training
rows use a next-word model of 340k parameters, after 30 local steps on one State of the Union address each. The number
after "lattice" is the step over the distance. The last column counts shares with 0, 1 and 2 refinements.

| Workload | Encoding | Rounds | Error | Bits a share | Total bits | Shares by refinement count |
|---|---|---|---|---|---|---|
| reference | float32 | 21 | 9.6e-04 | 32.00 | 672.0 | 672 |
| reference | float16 | 21 | 9.8e-04 | 16.00 | 336.0 | 672 |
| reference | 8-bit blocks | 40 | 6.3e-03 | 8.13 | never | 1280 |
| reference | lattice 0.25 | 22 | 7.4e-04 | 4.56 | 100.4 | 700/4 |
| reference | lattice 0.5 | 22 | 8.5e-04 | 3.58 | 78.7 | 702/2 |
| reference | lattice 0.75 | 24 | 7.0e-04 | 3.06 | 73.5 | 768 |
| reference | lattice 1.0 | 26 | 8.1e-04 | 2.63 | 68.5 | 832 |
| reference | lattice 1.3 | 31 | 8.2e-04 | 2.30 | 71.2 | 992 |
| zipf-sparse | float32 | 21 | 9.5e-04 | 32.00 | 672.0 | 672 |
| zipf-sparse | float16 | 21 | 9.7e-04 | 16.00 | 336.0 | 672 |
| zipf-sparse | 8-bit blocks | 40 | 6.2e-03 | 8.13 | never | 1280 |
| zipf-sparse | lattice 0.5 | 22 | 8.4e-04 | 3.93 | 86.4 | 7/691/6 |
| zipf-sparse | lattice 1.0 | 26 | 8.1e-04 | 2.76 | 71.7 | 400/377/55 |
| heavy-tails | float32 | 24 | 6.7e-04 | 32.00 | 768.0 | 768 |
| heavy-tails | float16 | 24 | 7.1e-04 | 16.00 | 384.0 | 768 |
| heavy-tails | 8-bit blocks | 40 | 6.5e-03 | 8.13 | never | 1280 |
| heavy-tails | lattice 0.5 | 24 | 7.9e-04 | 3.81 | 91.6 | 57/703/8 |
| heavy-tails | lattice 1.0 | 27 | 8.9e-04 | 2.70 | 73.0 | 540/324 |
| mixed-scales | float32 | 21 | 9.6e-04 | 32.00 | 672.0 | 672 |
| mixed-scales | float16 | 21 | 9.8e-04 | 16.00 | 336.0 | 672 |
| mixed-scales | 8-bit blocks | 40 | 6.3e-03 | 8.13 | never | 1280 |
| mixed-scales | lattice 0.5 | 22 | 8.5e-04 | 3.58 | 78.7 | 702/2 |
| mixed-scales | lattice 1.0 | 26 | 8.1e-04 | 2.63 | 68.5 | 832 |
| training-sgd | float32 | 10 | 9.6e-04 | 32.00 | 320.0 | 320 |
| training-sgd | float16 | 10 | 9.8e-04 | 16.00 | 160.0 | 320 |
| training-sgd | 8-bit blocks | 40 | 4.4e-03 | 8.13 | never | 1280 |
| training-sgd | lattice 0.5 | 11 | 7.3e-04 | 3.89 | 42.8 | 0/349/3 |
| training-sgd | lattice 1.0 | 12 | 9.1e-04 | 2.87 | 34.4 | 23/361 |
| training-adam | float32 | 14 | 8.7e-04 | 32.00 | 448.0 | 448 |
| training-adam | float16 | 14 | 9.0e-04 | 16.00 | 224.0 | 448 |
| training-adam | 8-bit blocks | 40 | 4.9e-03 | 8.13 | never | 1280 |
| training-adam | lattice 0.5 | 15 | 8.8e-04 | 3.65 | 54.8 | 242/238 |
| training-adam | lattice 1.0 | 17 | 8.4e-04 | 2.64 | 44.8 | 505/39 |

A step of 1 x the distance sends 13% to 20% fewer bits in total than 0.5, in 9% to 18% more rounds.
