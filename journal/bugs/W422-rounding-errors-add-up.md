# W422: a trained model is not within 1e-3 of the sum of its steps (narrowed)

**Found by.** It was a documented limit. A language model that compiled the known bugs listed it as a broken promise.

**Symptom.** After 40 rounds of Gemline's model on 8 phones, the embedding table is 35% from the sum of the steps, and the output layer 27%. All peers agree bit for bit, and the error has no bias.
Uncompressed steps have at most 0.05% of each step, which exceeds 1e-3 of their sum only if they cancel: 0.3% if two of three have opposite parts of ten times their size.
That may be why two runs of a tester with extreme values were 0.2 to 0.3% off; their scripts were not available. Scales from 1e-42 to 1e36, and step weights 1e15 apart, stayed under 0.07%, or 0.1% in pairs. Outliers of 1e12 gave a small vector 0.18% in pairs.

**Cause.** Four roundings each drop their error: of the saved step, the upload, the block and the branch's values. The upload's is by far the largest.

## The attempt

The commit "Carry the rounding errors of compressed steps forward" has it, and its benchmark. An author adds the first two errors to its next upload, and saves them in 8 bits a value after each step.
The owner adds the other two to its next block, and passes them to its successor. To settle, the benchmark has every author send its error as an uncompressed step.

Real engines ran in memory, and the learning rate fell towards 0 at round 40. Errors are those of the embedding table for seed 0. Costs are one phone's for each update, and exclude training and snapshots. CPU times are from a shared machine.

| Version | Error at rounds 10, 20, 40 | Settled | Perplexity at round 40, seeds 0, 1, 2 | MB sent | MB logged | CPU s |
|---|---|---|---|---|---|---|
| 0.5 | 0.33, 0.36, 0.35 | | 100.7, 101.6, 101.2 | 4.47 | 2.39 | 0.54 to 0.62 |
| **With [unbiased blocks](W420-biased-blocks.md)** | 0.34, 0.37, 0.35 | | 100.4, 101.2, 100.8 | 4.47 | 2.40 | 0.60 to 0.65 |
| Both errors carried | 0.13, 0.098, 0.010 | 0.0002 | 99.6, 100.5, 100.2 | 4.55 | 7.11 | 0.81 to 0.87 |
| That, and each phone loses its error in 2% of the rounds | 0.13, 0.11, 0.045 | 0.044 | 99.6 | | | |
| That, in 10 rounds, and one stripe's owner loses its error once | 0.048 | 0.026 | | | | |
| Only the owner's error carried | 0.32, 0.35, 0.34 | 0.34 | 99.7 | | | |

Settling cost each phone another 17 MB sent and 17 MB logged. An author also holds three more arrays of the model's size.

**It works without faults, and was still reverted.**

- One lost error leaves tens of times the bound for good. Gemline's phones are uninstalled all the time, and an author's error cannot go to a second disk without showing its typing.
- While anyone trains, the error is that of one round, here 10 to 100 times the bound. A fleet across time zones never stops training.
- Settling takes a third of a night's budget of 50 MB, and a full batch of phones that settle together. A phone cannot tell a pause from the end of training, and one in a short job is asleep by then.
- The prototype is not safe yet. It assumes that a step's last upload counted, forgets an error after a crash with a pending step, sends an error of any size when the divisor grows, and settles only in the benchmark.

## The owner's part

An owner now adds the errors of its last block and of the branch's grid to its next block (`progress/block_error.py`). It needs no disk and no message, and costs authors nothing.
Uploads' errors average out over the trainers, and these two do not, so they dominate in a large swarm. The table has engines in memory with 64 trainers, steps with a correlation of 0.5, and the coarse grids of a large model. It is one seed.

| Distance from the sum of the steps, over that sum | Round 1 | 4 | 16 | 32 |
|---|---|---|---|---|
| Before | 0.13 | 0.21 | 0.23 | 0.23 |
| With the owner's error carried | 0.13 | 0.15 | 0.12 | 0.12 |

With Gemline's model on 8 phones, where the uploads dominate, the embedding table is 0.29 away after 10 rounds of a 10-round schedule. The first table's 0.34 is of a 40-round one.
The error is lost when the term ends, after 16 to 32 rounds, so it still grows with the root of their number. A block takes at most as much error as it has steps, in each segment, or a tensor that nobody trains would get noise.
It costs the owner one more rotation for each block, and two float64 arrays of its stripe. Blocks with sparse rows carry nothing.

**Small steps after large ones.** A tester (a language model) measured a relative error of 1.9 in three steps that were a thousandth of the earlier ones, against 0.4 without the carried error.
That repeats on real processes, and is the correction of the earlier blocks: each block takes as much of it as it has steps, always in one direction. The steps had a norm of 0.018 and a slope of 1.00,
and the distance from the sum of all steps fell from 8.934 to 8.925. So it stays. `test_small_steps_after_large_ones_remove_a_part_of_the_owners_error` checks the direction.

## Why the bound cannot hold with compression

Three promises conflict. A final step survives its author's disk, the estimate stays within 1e-3 whichever peers stop, and nothing of one phone's step leaves it except in a masked batch.
So at the moment a step is final, its batch must already have it to about 1e-3: an error that its author keeps is lost with that disk, and may go to no other. Independent Gaussian values need at least log2(1,000), or 10 bits each, for that,
before the bits of a masked sum. That is `compress_steps=False`. Carrying the authors' errors would stop the growth only for phones that stay. It was built, as above, and is not in the product.

**Test.** `test_the_estimate_is_the_sum_of_all_steps_once_training_stops`, in `tests/engine/test_step_rounding.py`, is an expected failure. `test_the_errors_of_an_owners_blocks_do_not_add_up` shows the owner's part.

**Check.** A tester (a language model) found by reasoning that the conflict holds for a fixed number of bits and unlimited rounds, but that 10 bits apply to steps as large as the model and to few trainers, and that a planned transfer could still pass the owner's error on (untried).
