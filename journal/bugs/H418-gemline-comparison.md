# H418: the Gemline example learns more slowly than with 0.5, and sometimes crashes (open)

**Found by.** A comparison of ab2b2f82 with 19df4f7f, which has the new divisor and unbiased blocks, but not the fixes of H480 and W440.

**Method.** `python examples/gemline/compare.py --no-alone --jobs 16 --round-period-s 5 --rounds 30 --seed N`, alternately, on 32 cores of an AMD EPYC virtual machine that ran nothing else.

| Commit | Seed | Perplexity over FedAvg's at round 30, median / worst | Updates a round | MB sent, written an update | Seconds that the cores waited for their host |
|---|---|---|---|---|---|
| ab2b2f82 | 1 | 1.034 / 1.064 | 1.00 | 5.7, 3.6 | 161 |
| ab2b2f82 | 2 | 1.021 / 1.048 | 1.03 | 5.8, 3.6 | 28 |
| ab2b2f82 | 3 | Crashed | | | |
| 19df4f7f | 1 | Crashed | | | |
| 19df4f7f | 2 | 1.069 / 1.079 | 0.93 | 5.8, 3.7 | 306 |
| 19df4f7f | 3 | 1.043 / 1.059 | 1.00 | 5.6, 3.7 | 51 |
| 1533e1e7, with those fixes, on 27 cores of another such machine | 2 | 1.041 / 1.047 | 1.03 | 5.7, 3.7 | Not measured |

**The loss.** The median of each new run is worse than both old ones. For seed 2 it is 2% worse, and 5% in the run with the most contention. The cause is not traced.
The [divisor's costs](../divisor.md#cost) under churn would explain a part, and the former rule's overshoot may have helped the old runs. A tester also measured that a job's first round starts 0.3 to 0.65 rounds later than with 0.5.

**The crash.** One run of each commit ended with "a training process exited with code -11", a segmentation fault. No stack was recorded, so it may be in PyTorch, the example or the trainer. Rerun with `PYTHONFAULTHANDLER=1`.

**Test.** None: it takes 5 minutes of 32 cores, and does not repeat.
