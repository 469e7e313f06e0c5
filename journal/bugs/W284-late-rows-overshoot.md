# W284: sparse rows overshoot when a rare word starts to trend (partly fixed)

**Open:** rows still overshoot when phones take turns in short jobs. [A later check](../sparse-rows-checked.md) has that, and two further causes, which are fixed.

**Found by.** A language model's independent check on real processes. Gemline's text, whose frequencies never change, does not show it.

**Symptom.** Four phones trained a softmax model on Zipf text, and 20 unseen words became 0.5% of it each. At round 55 the perplexity was 61 and 71 in two runs,
against 41 without compression, and that of the new words 849 and 3,854 against 29. It recovered by round 100. With 8,600 rows that all moved, the loss stayed 5 to 21 times its initial value.

**Cause.** A trainer starts from the estimate, which lacks its remainder, and so repeats the same correction in each round. A row that is sent after `n` blocks gets
`n` times that. This is right for a word that few phones type, and unstable once `n` times the swarm's rate exceeds 2. Public statistics learn of the change only when the row is sent.

**Options.**

| Option | Result |
|---|---|
| The trainer starts from the estimate plus its remainder | Stable, but in the synchronous prototype it cost 17.7% of perplexity instead of 6.1%, with 6% of the rows. |
| Clip a late row's change | It bounds the swing, and does not stop it. |
| Choose the rows from a masked sum of each row's remainder, as in top-k with error feedback | Not built. It ranks rows by size, but stability depends on the number of repetitions: small rows would still wait behind large noisy ones. |
| **Count the steps that change each row** | Chosen. It has no scale, and costs one masked bit a row. |

**Fix.** Each upload has a bit for each row: whether its step changes the row. The block publishes their sum. A row's *load* is the weight of those steps since it was last sent,
over their divisors. It bounds the `n` times the swarm's rate above, as long as one step does not overshoot by itself. A row is due when its load is expected to reach 0.9.
That makes about as many rows due as one step changes, so a tensor whose steps change most rows is sent whole. Other rows compete by load times age.

A member's bit is set with a probability of its step weight over the largest in the collection. A sum of weights would show which members have changed a row.
A remainder is dropped after 64 blocks without a new step of its trainer.

| Four real phones, one run each | Before | After | `step_rows=all` | Uncompressed |
|---|---|---|---|---|
| Trending words: perplexity of all text, and of those words, at round 55 | 61 to 71, 849 to 3,854 | 41.4, 29.1 | | 41.0, 29.1 |
| 200 late rows: largest value over the optimum | | 1.22 | 1.06 | 1.01 |
| Their final loss over the initial one | | 0.013 | 0.0015 | 0 |
| 8,600 late rows: largest value over the optimum | 38 | 1.31 | 1.14 | 1.00 |
| Their final loss over the initial one | 11 | 0.038 | 0.038 | 0 |

The final losses do not fall further, because 400 other rows have noise in every step, and the rotation spreads its rounding over all selected rows.

| Gemline in the [synchronous model](../step-compression.md#the-synchronous-model), seed 0 | Round 30 | Round 60 | MB up, down |
|---|---|---|---|
| Uncompressed | 96.23 | 82.60 | |
| Before: 12% of the rows, by energy times the square of the age | 97.85 | 82.81 | 0.55, 0.43 |
| Due rows, and the others by that rule; at least 10% | 97.58 | 82.87 | 0.59, 0.45 |
| Due rows, and the others by load times the root of the age; at least 10% | 97.39 | 82.95 | 0.58, 0.44 |
| Due rows, and the others by load times age; at least 10% | 97.70 | 82.90 | 0.58, 0.44 |
| **The same with at least 12%** | 97.60 | 82.86 | 0.61, 0.47 |
| The same with at least 14% | 97.18 | 82.83 | 0.67, 0.52 |

With seeds 1 and 2, round 60 had 86.26 and 84.34 before, and 86.27 and 84.29 after. So the perplexity is equal, for 10% more bytes.
In one run of 32 real peers for 20 rounds, each sent 1.25 MB a round after round 4, at 0.9 updates a round.

**Short jobs: a failed attempt.** Whenever others' blocks moved the model, a phone removed from each row of its remainder the part that they had already made.
The largest value over the optimum fell only from 5.0 to 4.1, against 1.1 with `all`, and two tests that each row counts once failed.

No rule can have all three of these: each row counts once, no row overshoots, and a job ends with unsent rows. Let a phone sleep with a whole correction of a row. The next phone starts from an estimate without it,
and makes the same correction, so together they are twice the optimum. Either one is discarded, or the first phone sends all its rows before it sleeps.
A large fleet has a job that ends in every round, and a batch shares its rows, so every block would then have all rows. That is `step_rows=all`, the default.

**Short jobs: a second failed attempt.** `suspend` published the remainder as `leave` does, in a [block of all rows](H520-sparse-leave-exceeds-reserve.md).
In the simulator, six phones took turns in 24 jobs of two steps. The table has the largest value over the optimum.

| Jobs | `sparse` | With that `suspend` | `all` |
|---|---|---|---|
| One at a time | 4.17 | 2.06 | 1.09 |
| Three at a time, with `hold` and batches of 3 | 2.58 | 1.21 | |

A lone job's rows still overshoot, probably because its two steps make the same correction. In the second row the phones suspended one after another, and all 24 suspends timed out for lack of a full batch, where none had before.
In a large fleet a job ends in every round, so every block would have all rows. The change was not kept.

**Short jobs: a third failed attempt.** A tester (a language model) found that the argument holds if a row must count at its receipt's scale, and proposed that repeated corrections count as their mean.
Each author summed the load of each row of its remainder over all blocks since that row was left there, and divided the row by that load, if over 1, in its upload.
In the simulator, six phones took turns in 36 jobs of two steps. The last column is from steps that add 1 to random rows, whatever the estimate is, and includes the remainders.

| Divided | Largest value over the optimum | Final mean squared error | Part of the final steps that is kept |
|---|---|---|---|
| Nothing, with `all` | 1.13 | 0.027 | |
| Nothing | 5.12 | 0.38 | 100% |
| The remainder | 2.35 | 0.14 | 80% |
| The remainder and the new step | 1.82 | 0.13 | 70% |

The test's limit is 1.5. A correction that is already published cannot be divided later, so `n` of them add up to about 1 + 1/2 + ... + 1/`n`, and not to their mean.
The rule also discards parts of final steps that repeat nothing. It was not kept.

**Tests.** `test_rare_rows_that_all_trainers_start_to_push_do_not_overshoot`, `test_rows_that_all_trainers_start_to_change_are_in_every_later_block`,
`test_the_remainder_of_a_trainer_that_has_stopped_is_dropped`.
