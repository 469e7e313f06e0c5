# W422: a trained model is not within 1e-3 of the sum of its steps (open)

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

No coding of a few bits a value can keep the bound, since each phone's last upload has an error that leaves with it. Stopping the growth for phones that stay is possible, at the cost above.

**Left to try.** The owner's part alone gave most of the 0.7% gain in perplexity, for one seed, and needs no disk. An author could derive its upload's error from a saved dither seed, instead of logging it.

**Test.** `test_the_estimate_is_the_sum_of_all_steps_once_training_stops`, in `tests/engine/test_step_rounding.py`, is an expected failure.
