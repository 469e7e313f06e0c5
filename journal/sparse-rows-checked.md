# Should `step_rows=sparse` be the default?

**No.** It keeps Gemline's perplexity for a quarter of the bytes. But rows overshoot when phones take turns in short jobs, and an aggregator learns more of who typed a word.
A language model that wrote none of the code made this check. It also found two leaks under the defaults, which are fixed.

## Gemline on real peers

`compare.py --no-alone --round-period-s 5 --jobs 16 --seed SEED`, alternately, on 32 idle cores of an AMD EPYC virtual machine. It had all changes below but the noise in low bits.

| `step_rows` | Seed | Round 30 over FedAvg, median / worst | Round 60 | MB sent, written an update | Refined batches | Exposed uploads |
|---|---|---|---|---|---|---|
| `all` | 0 | 1.041 / 1.065 | 1.033 / 1.043 | 6.03, 3.83 | 35 of 1,180 | 309 of 13,184 |
| `all` | 1 | 1.041 / 1.042 | 1.022 / 1.029 | 5.80, 3.52 | 41 of 1,055 | 0 |
| `sparse` | 0 | 1.033 / 1.039 | 1.018 / 1.022 | 1.48, 1.80 | 59 of 1,044 | 13 of 13,600 |
| `sparse` | 1 | 1.035 / 1.043 | 1.028 / 1.028 | 1.46, 1.62 | 58 of 1,050 | 8 |
| `sparse` | 2 | 1.041 / 1.045 | 1.018 / 1.022 | 1.46, 1.60 | 59 of 1,069 | 6 |

PyTorch failed to start a trainer in the first run, which left too few trainers for steps to wait for full batches. The third run of `all` crashed for the same reason:
after a fork, the first threads that use PyTorch race to replace its thread pool. That failed in 64 of 300 trials, and in none once the worker does it first.

## Attempts to make it diverge

Real engines in memory train a table of 2,048 rows. A step changes 8% of them, with Zipf frequencies, and takes each 70% of the way to its optimum, with noise.
Each figure is of one run: the largest value of any row over its optimum, and in brackets the final squared error, from 1.

| Scenario | `all` | `sparse` before | After |
|---|---|---|---|
| 8 trainers | 1.03 (0.024) | 1.06 (0.025) | The same |
| New frequencies every 20 rounds | 1.04 (0.016) | 1.49 (0.017) | The same |
| That, with a further round of delay | 1.65 (0.018) | 2.19 (0.020) | The same |
| That, for 7 light trainers beside a heavy one | 1.07 (0.024) | 2.01 (0.035) | The same |
| Rows that only one trainer changes | 1.03 (0.023) | 1.07 (0.024) | The same |
| That, with a partition | 1.06 (0.024) | 1.12 (0.026) | 1.11 (0.027) |
| That, with crashes | 1.11 (0.028) | 1.22 (0.023) | 1.21 (0.027) |
| That, and the heavy trainers stop | 1.06 (0.064) | **5.13** (0.066) | 1.11 (0.073) |
| That, with log-normal step weights | 1.08 (0.032) | **2.71** (0.047) | 1.47 (0.064) |
| Steps take 4 rounds, and end in turn | 1.24 (0.068) | 1.42 (0.100) | 1.39 (0.093) |
| That, and each changes every row | 1.26 (0.010) | **2.14 (0.131)** | 1.26 (0.010) |
| 4 cohorts take turns, 10 steps each | 1.07 (0.027) | 1.45 (0.031) | The same |
| 6 cohorts take turns, 2 steps each | 1.08 (0.027) | **2.26** (0.052) | **The same** |

- **Fixed: a block reset the whole load of its rows,** although it sends only its own authors' remainders. And its rate was relative to the divisor, so with steps of 4 rounds a dense matrix looked
  sparse. A block now removes only its part of the divisor, and a rate is relative to the block's weight.
- **Fixed: a remainder counted at the scale of a later step.** It has the same correction many times, which is right only while its trainer is a small part of the divisor. It now keeps its steps' weights,
  and is scaled down once the divisor falls by more than 1.5. The owner puts its expected divisor in the projection. Scaling up as well would make early phones' rows dwarf their batches.
  With weights that vary much, this loses some of the remainder, as the final errors show.
- **Open: sleeping phones are in no divisor,** so no load counts their remainders. Each brings back a correction that others have made since. With steps that go the whole way, a row reached 5.2 times its optimum,
  against 1.1 with `all`: `test_rows_do_not_overshoot_while_trainers_take_turns_in_short_jobs`. No run grew without bound. Not built: dropping the remainder after a few missed blocks, which loses all
  rare rows of slow phones, or dividing by all trainers' weight, which sends several times the rows in a fleet that mostly sleeps.

A phone that sleeps for over 64 blocks loses its remainder instead, as every phone of a large fleet does each night. The [synchronous model](step-compression.md#the-synchronous-model) put one loss in 20 rounds at 1.035.

## Planted words

Simulated phones train on real text with planted words. The aggregator is told which sum has a word, and guesses its typist. The figures are the right guesses.

| Guess from | Steps | Random | Before | After |
|---|---|---|---|---|
| The low bits of the word's row | Uncompressed, weights from 1 to 50 | 10% | **64%** | 10% |
| Whose spread is high in the word's stripe; the word is 4 of 24 tokens | `all` | 10% | **19%** | 10% |
| | `sparse` | 10% | **18%** | 10% |
| One member's masked upload | `all`, `sparse` | 10% | 8%, 6% | 8%, 13% |
| Whose spread is high in that round; the word is 1 of 20 tokens | `all` | 11% | 11% | |
| | `sparse` | 11% | **23%** | **16%** |
| The same, for a word in every step of 64 tokens | `all` | 14% | 18% | 17% |
| | `sparse` | 11% | **28%** | 11% |
| The members of both the sum with the word's count and that with its row | `sparse` | 11% | **15%** | **15%** |
| The members of all sums with its count, for a word in every step | `sparse` | 11% | **58%** | **58%** |

The first four rows are `tests/training/test_planted_words.py`, with 70 to 80 words. The others have 96 or 128 words, and 9 random phones of 12 in each sum; a difference of 6 points can be chance.
With `all`, the rows themselves allow the last guess, which was not measured.

- **Fixed: low bits.** A trainer rounds an uncompressed step to a power of two near 2^-10 of its RMS, and a batch adds on the finest grid. So the odd integers of a sum, or of a block, were values that its lightest member
  had changed, common words included. That applied to models under 131,072 values, and to vectors. Each member now adds noise to its nonzero values, uniform modulo its own step (`codec/low_bits.py`).
  It raises the rounding error from at most 0.04% to 0.05%, and needs no larger modulus. Rounding the sum instead would not stop the aggregator. Plain updates showed no such leak, since they share a grid.
- **Fixed: spreads.** A member reported the RMS of its upload in each stripe. It now reports what the whole tensor's RMS predicts.
- **Inherent in `sparse`:** a word shows in two sums, once as a count and later as a row. The reported RMS also reflects the remainder.

Refinements and the keeper of a block's remainder showed nothing. `tests/protocol/test_privacy.py` now reads both, and fails if refinements are not masked.

## The allowance for correlation

**Wrong guess: 1.4 is too small for dense models.** The sum of 10 steps of the transformer is 1.9 times as wide as that of random ones in the first rounds, 1.4 times in round 15 and 1.1 times in round 30.
An earlier run had seen only 10 rounds. These bits a value, refinements included, are computed from the steps of FedAvg:

| Spread | Transformer, 30 rounds | LSTM, 40 | Gemline, 20 |
|---|---|---|---|
| 1.4 times the stripe's RMS, as before | 5.40 | 6.11 | 5.18 |
| 1.8 times that | 5.55 | 6.40 | 5.47 |
| **1.4 times the whole tensor's RMS** | 5.40 | 6.11 | 5.21 |
| That, times the ratio of the aggregator's last batch | 5.22 | 5.87 | 4.80 |

The last was not built. It would save up to 5% of an update, and gives the aggregator state. With `sparse`, the ratio is now 1.6, since Gemline's first stripe has 1.55.

## Three nights on 50 MB

`phone_nights.py --round-period-s 5`, one run each, on a shared machine at a load of 30 to 110. No upload was exposed.

| Arguments | Published updates a night: least, median | Perplexity after each night |
|---|---|---|
| None | 5, 6.5; 4, 5.5; 4, 7 | 143.6, 116.7, 104.0 |
| `--step-rows sparse` | 25, 42; 24, 39.5; 31, 38 | 95.1, 97.4, 101.7 |
| The same, and `--learning-rate-decay 0.3` | 22, 41; 30, 41; 25, 38.5 | 97.3, 88.9, 89.8 |
| `--budget-bytes 250e6` | 22, 28; 25, 33; 36, 41 | 99.1, 94.2, 98.6 |

The perplexity rises after as many updates with all rows too, so `sparse` is not the cause. A falling learning rate removes most of the rise, which suggests overfitting.
