# H1290: a slow trainer's steps wait 20 to 50 rounds among short jobs (open)

**Found by.** A tester (a language model), on real processes, in the last [record check](../acceptance-runs.md#the-record-check-of-the-final-source).

**Symptom.** In swarms of 34 to 44, each peer saved 1 to 3 steps, then suspended, was killed or lost power, and returned after about 4 rounds. One or two had a link of 20 bits a parameter and round.

| Other trainers | Commit | Rounds until all stripes have a step, for a slow peer that runs meanwhile | Median for fast peers |
|---|---|---|---|
| Short jobs, 8 stripes | 058c4109 | 31 | 4.9 |
| Short jobs, 4 stripes | 058c4109 | 22 to 46 | 4.6 |
| Short jobs, 4 stripes | 32ea0058 | 4 for a first step, then 19 and 51 | 4.1 |
| Long runs with some faults, 8 stripes | 058c4109 | 2 to 9 | 1.7 |

Each row is one run, on busy cores. With 4 stripes, most slow steps were published only when the others no longer restarted. None was exposed or counted twice.

**Cause.** It is only partly traced. The slow step needs a [loan](H1000-loan-has-no-deadline.md) in every stripe, and a loan needs its owner and 7 lenders until the slow upload has ended.
In the simulator, restarts of the lenders alone make every loan fail: the slow peer uploads 4 times in 36 rounds, and publishes nothing.
The real slow peers also went for 10 rounds and more without an upload, so few loans began. Their owners stopped too, and we did not separate these causes.

**Why it stays.** It was found after the source was frozen, and no fix was tried. An owner could prefer lenders that have run for long.

**Test.** `test_lenders_in_short_sessions_do_not_starve_a_slow_trainer` in `tests/protocol/test_straggler_costs.py` is expected to fail with restarts, and passes without.
