# H418: the Gemline example learned more slowly than with 0.5 (not repeated), and sometimes crashed (fixed)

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
The [divisor's costs](../divisor.md#cost) under churn would explain a part, and the former rule's overshoot may have helped the old runs.

**With block drafts, an alternating comparison shows no loss.** The same command ran alternately on ab2b2f82 and 5d7e3ba0. That machine was slower: 0.5 no longer kept pace, and both are further from FedAvg than above.

| Seed | Median / worst with ab2b2f82 | With 5d7e3ba0 | Updates a round | MB sent an update | Exposed steps | Seconds that the cores waited for their host |
|---|---|---|---|---|---|---|
| 1 | 1.218 / 1.298 | 1.099 / 1.132 | 0.53; 0.87 | 6.9; 5.7 | 2; 0 | 2,571; 1,958 |
| 2 | 1.082 / 1.183 | 1.047 / 1.068 | 0.83; 1.00 | 5.8; 5.8 | 9; 1 | 181; 42 |
| 3 | 1.085 / 1.106 | 1.054 / 1.081 | 0.80; 0.97 | 6.0; 5.7 | 12; 0 | 132; 4 |

Each run of 5d7e3ba0 had less contention than the one before it, so a part of its gain may be the machine's. Its two runs at full pace are still 1 to 3% above the two best of 0.5.
The example's churn makes a phone leave before another joins, so the swarm then has 31 members, which probably explains the one exposed step.

**On a machine that kept pace, the two are within each other's spread.** The same command ran alternately on ab2b2f82 and 382170c7.

| Seed | Median / worst with ab2b2f82 | With 382170c7 | Updates a round | MB sent an update | Exposed steps | Seconds that the cores waited for their host |
|---|---|---|---|---|---|---|
| 4 | 1.050 / 1.059 | 1.043 / 1.054 | 0.90; 0.97 | 5.8; 5.8 | 0; 0 | 4; 11 |
| 5 | 1.032 / 1.065 | 1.034 / 1.034 | 1.00; 1.03 | 5.5; 5.7 | 0; 0 | 83; 20 |
| 6 | 1.019 / 1.045 | 1.038 / 1.038 | 1.03; 1.03 | 5.6; 5.6 | 3; 0 | 19; 51 |

The median of the three medians is 0.6% higher, and the worst peer is better in each run.

**A paired comparison finds no loss.** The example draws its batches without a seed, and its faults hit trainers whose weights span 50 times, so two runs of one commit differ.
In the simulator, 16 real trainers trained the demo's model on the same text for 30 rounds, two of them 10 times slower. Both commits had the same batches, faults and times. Each cell has three seeds.

| Load | Perplexity with 0.5 | Since | The model's move a round with 0.5 | Since |
|---|---|---|---|---|
| No faults; 200k parameters, compressed | 217.5, 217.1, 218.3 | 217.5, 217.2, 218.4 | 0.91, 0.91, 0.92 | 0.91, 0.91, 0.92 |
| Three kills; 100k parameters; intervals of 0.5 rounds | 122.3, 123.1, 122.2 | 122.4, 123.3, 122.1 | 0.87, 0.83, 0.88 | 0.87, 0.83, 0.88 |
| The same with intervals of 0.95 rounds | 125.0, 124.9, 125.3 | 125.1, 125.9, 125.2 | 0.83, 0.81, 0.85 | 0.82, 0.79, 0.85 |

So neither the divisor nor the rounding of blocks costs this model more than 0.8%, and 0.15% on average. That does not rule out a cause which needs the large model or a busy machine.

**A job's first round** started 0.3 to 0.65 rounds later than with 0.5 in a tester's runs. That did not repeat.
With a host and four phones as processes, and rounds of 1 s, resumed jobs began after 0.34 to 0.67 s with 0.5, and after 0.27 to 0.40 s since. A new peer's took 0.43 and 0.71 s, in one run each.
In the simulator, a restarted peer was current after 0.03 to 0.04 rounds with both if any member had kept running, also after 45 rounds of absence. If none had, it took 0.29 to 0.42 rounds with 0.5, and 0.30 to 0.33 since.

**The crash.** One run of each commit ended with "a training process exited with code -11", a segmentation fault.
A loop that only forked workers and trained three models in threads, without any peer, crashed in 115 of 1,920 workers, most of them while the machine was busy.
The core dump showed `Engine::~Engine` under `PythonEngine::get_python_engine`: after a fork, PyTorch replaces its autograd engine at the first use, without a lock, so two threads destroy it.
A worker now runs one backward pass before it starts a phone, and enables `faulthandler`. Side by side on a quieter machine, none of 1,320 workers then crashed, against 2 of 1,348 without it, so the core dump is the main evidence.

**Wrong guess.** That each thread's first operation replaces the thread pool. Doing that first, under the interpreter's lock, left 5 crashes in 230, against 7 in 232.

**Test.** `test_a_worker_replaces_the_autograd_engine_before_it_starts_a_phone` in `tests/training/test_gemline.py`. The comparison has none: it takes 5 minutes of 32 cores.
