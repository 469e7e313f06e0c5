# Compressing training steps

**Everything here about choosing rows, and every Gemline figure near 1 MB, needs `step_rows=sparse`.** That was the default at first, and is now off, because
[late rows overshoot](bugs/W284-late-rows-overshoot.md). The default rotates and rounds all rows. [A later check](sparse-rows-checked.md) has newer figures, and changed the remainder and the extents.

## Problem

A Gemline update cost 18.5 MB sent and 10 MB written, against targets of 1.3 and 2.5. A mask hides zeros, so a sparse step is as large as a dense one.
All members of a batch therefore need one small set of rows, which must not depend on any one of them.

## When the rows are chosen

| Option | Result |
|---|---|
| The trainer projects before it saves, on the rows of the last block that it has | Not built. A trainer that finishes just after a block, a slow one and one that returns each have other rows. Each such group needs 8 members and a block of its own, which every peer downloads: 0.43 MB more for one straggler. |
| A batch takes the union of the members' rows | Not built. Consecutive blocks share only their frequent rows, so two sets cost nearly twice one. |
| **The peer saves the whole step, and projects it when a collection names the rows** | Chosen. Any trainer fits any batch, and there is one block a round. Saving the whole step, rounded to a quarter of its RMS, costs about 0.6 MB. |

The owner alone chooses, so no two peers need to agree on anything but the block. The statistics, a level and an age for each row, are in the branch's header,
so an owner that has just arrived has them too.

**The remainder is saved state.** The first design kept it in memory, and tracked each upload attempt. But uploads are rounded without bias, so the remainder has no
rounding residue: it is the saved steps without the rows that their blocks name. Applying a block computes it, and replay therefore rebuilds it at no cost in the log.
A step that was uploaded with two sets of rows needs no special case. Snapshots grow by 4 bytes for each value of a sparse tensor.

**Wrong guess: a lent step can take the remainder along.** The steps that passed it then cleared rows that they had not sent, and 5% of the test's progress was lost.
A lent step now takes none, and `StepLent` records that.

## The synchronous model

The rules that choose rows by their energy, below, let late rows overshoot. [W284](bugs/W284-late-rows-overshoot.md) has the rule that replaced them.

One process trains all clients, and uses `compression/` for rows, rotation and blocks. Gemline has 32 clients, a delay of one round with half of the own step,
and 10% slow clients. Each row is one seed. Bytes are payload, without the first block, and with a modulus of 5 measured standard deviations.

| Gemline, 5M | Round 30 | Round 60 | Over FedAvg | MB up, down |
|---|---|---|---|---|
| FedAvg | 93.32 | 80.83 | | |
| Delay and slow clients, uncompressed | 96.23 | 82.60 | 1.022 | |
| 10% of the rows by energy times age, one threshold for sparsity | 99.61 | 82.68 | 1.023 | 1.09, 0.84 |
| 12% by energy times age, two thresholds | 99.01 | 83.03 | 1.027 | 0.56, 0.42 |
| **The same by energy times the square of the age** | 97.85 | 82.81 | 1.024 | 0.55, 0.43 |
| A power of 1.5, and each client loses its remainder once in 20 rounds | 98.85 | 83.69 | 1.035 | 0.54, 0.42 |
| The chosen rows, with both grids twice as coarse | 97.82 | 83.11 | 1.028 | 0.48, 0.32 |
| The same with 18% of the rows | 97.18 | 83.00 | 1.027 | 0.64, 0.44 |

Losing remainders alone would miss the target of 1.03, which is why they are on disk.

**Wrong guess: one threshold tells sparse from dense.** The top tenth of the embedding's rows has 86% of the energy in the first block, and 41% by round 50, because rows
that are measured long apart look alike. Each fall below 60% sent all rows, which doubled the bytes. A tensor now becomes sparse at 55%, and stays so down to 30%.
The matrices of the transformer had 14 to 44%, in its first six tensors.

| Dense models, no delay | Grid of uploads and blocks, over their RMS | Round 30 | Round 60 | Bits a parameter, up and down |
|---|---|---|---|---|
| 5M transformer, 8 clients: FedAvg | | 225.6 | 206.4 | |
| | 0.7, 0.25 | 225.5 | 204.0 | 5.7, 4.2 |
| | 1.4, 0.5 | 227.4 | 206.7 | 4.8, 3.1 |
| 165k LSTM, 32 clients: FedAvg | | 49.94 | 46.11 | |
| | 0.7, 0.25 | 50.03 | 46.20 | 5.8, 4.5 |
| | 1.4, 0.5 | 49.69 | 46.44 | 5.0, 3.3 |

Coarse grids cost Gemline 0.4% of perplexity for little, so only a model of over a million values without a sparse tensor gets them.

## The grid

Weights span 50-fold, so grids that each member chose for itself would cost up to 6 bits more. Each offer has one byte for the RMS of each tensor, and the owner
takes their quadratic mean. It rounds the sum again, so a block's size does not grow with the number of trainers.

A member's extent never falls below what the RMS of its whole tensor predicts. Otherwise a zero would show that it has typed none of a stripe's rare words.

## Real peers

`compare.py --no-alone --jobs 6`: 32 peers, 3 of them slow, with churn. Each row is one run on a shared machine at a load of 20 to 140. Perplexities are over FedAvg's.

| `step_rows` | Arguments | Round 30, median / worst | Round 60 | Updates a round on fast peers | MB sent, written by a peer in a round | The same for each update |
|---|---|---|---|---|---|---|
| `all`, the default | `--round-period-s 10` | 1.009 / 1.014 | 1.022 / 1.024 | 0.98 | 5.33, 3.39 | 5.9, 3.7 |
| `sparse` | `--round-period-s 10` | 1.047 / 1.047 | 1.023 / 1.023 | 0.98 | 1.28, 1.83 | 1.4, 2.1 |
| `sparse` | `--round-period-s 8 --seed 1` | 1.062 / 1.068 | 1.032 / 1.033 | 0.98 | 1.24, 1.42 | 1.4, 1.6 |

With `sparse`, 20 rounds of 5 s on 12 shared cores at a load of 60 made only 0.4 updates a round, and ended at 1.41. The cause was not traced; the rows above use longer rounds.

A run of the transformer with 32 peers timed out without a result. With `--task transformer --peers 10 --rounds 10 --scenario steady --slow-fraction 0`, an update cost
5.2 MB, or 8.3 bits a parameter, and round 10 was at 1.11. PyTorch failed to start one of the 10 trainers. 75 of the 80 batches needed a refinement of their modulus, so the allowance for correlation is too small there.

**Wrong guess: Gemline's text tests the choice of rows.** Its frequencies are constant, so the statistics were always right. No run here had rare rows that all trainers start to push.
