# Dropping the parity code

## Problem

The lattice code had two layers of error correction: a low-density parity-check code, then a repair table. The parity code was
chosen when every share used the lattice code, and it saved 6% of all bytes ([share codec](share-codec.md)). With groups, only
gossip between owners uses it. We estimated that it now saves 2%.

## Measurements

Both variants ran from commit 9657c5e, the second with `_MIN_PARITY_SIZE` above any frame's size. The machine was busy, so all
times are CPU time.

**One stripe** of a 5M model (156,250 values): quantize, encode, decode and refine. 15 seeds, alternating; mean bits, median time.

| Differences | Bits a value, with / without | ms, with / without |
|---|---|---|
| Normal, step of half the distance | 3.50 / 3.72 | 6.5 / 3.0 (best runs 4.0 / 2.6) |
| Student's t, 3 degrees of freedom | 4.09 / 4.29 | 9.9 / 6.7 |
| In 5% of the rows | 4.04 / 4.22 | 9.7 / 6.4 |
| Normal, step of twice the distance | 1.76 / 2.05 | 3.8 / 2.6 |

**The reference workload**, as in `pushsum simulate --peers 128 --parameters 524288 --tracking-rounds 0`. The default model would
show no difference, because its stripes are below the 8,192 values at which the parity code started.

| Seed | Rounds, both | MB a peer, with / without | Of that, gossip | Lattice bits a value | Lattice CPU, all peers, s |
|---|---|---|---|---|---|
| 0 | 3 | 20.55 / 20.50 | 0.94 / 0.91 | 3.63 / 3.86 | 1.66 / 1.11 |
| 1 | 3 | 20.83 / 20.83 | 0.93 / 0.96 | 3.65 / 3.88 | 1.55 / 1.35 |
| 2 | 4 | 21.49 / 21.38 | 0.99 / 0.95 | 3.64 / 3.87 | 1.66 / 1.02 |

Gossip is 4.5% of the bytes and its payloads grow by 6.3%, so the code saves 0.3%. The totals do not resolve that: other payload
sizes change the timing, and with it the number of exchanges, by up to 7%. Larger swarms gossip more. In the
[runs on several machines](../docs/multi-machine-runs.md) gossip is 2.2 of 13.3 MB, which gives at most 1% (computed, not measured).
The estimate of 2% was too high.

## Decision

Peers send no parity checks. That costs 0.3 to 1% of the bytes, and saves about a third of the lattice code's CPU time and one
layer of planning. The decoder stays in `codec/parity_code.py`, because migrating disk format 1 decodes logged payloads and must
reach the same points. A payload from the old encoder, `tests/codec/parity_payload.bin`, tests it. The format is unchanged.

Reconsider this if gossip becomes a third of the bytes. Commit 9657c5e has the encoder.
