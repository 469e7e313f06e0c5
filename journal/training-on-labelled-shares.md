# Training on labelled shares

## Problem

On the old core a returning phone's model was mass, so it pulled training back. Rebases guessed which of two models was newer,
and many open bugs came from those guesses and from scales that a receipt fixed too early. Steps now go into blocks of
progress, which a returning phone copies.

## The trainer

| Change | Reason |
|---|---|
| No rebases, waits for weight, or handover after a schema change | No weight moves between peers. |
| At most one pending step | Two steps from one base diverge. Further progress goes into the checkpoint, and no longer beside an update of zeros. |
| Pacing by the trainer's own clock | Heartbeats show that a peer mixes, not that a round was published. |
| The weight is announced at the start of each interval | The divisor must count a trainer before its first step, and while it defers. |
| Rounds spent waiting for the previous step do not age the progress | Otherwise a trainer that waits over K rounds for a full batch loses all of it. |

**Wrong guess: a published step has left the phone.** An owner that is cut off publishes its own step before its connections time out.
The trainer then saved a second one, and a phone that trained alone moved the model by 2 steps instead of 1. A step is now pending until its receipt is final.

**`weight` stays required for a job.** In the simulator, three phones whose first steps are 1, 2 and 3, on 1,000, 2,000 and 3,000 examples,
finish two rounds apart. With the right announcements the model moves by their mean, 2.33. With announcements 1,000 times too low it moves by 3.83.
Steps that share a block give the mean whatever was announced.

**W216.** A block whose steps weigh over 8 times what their authors joined with now scales the announcements of other first steps that are far below its mean.
Three first steps of 1, 2 and 3, announced 1,000 times too low and saved two rounds apart, then gave 2.33 for a mean of 2. The rest had another cause: a phone
in its first step counted as active but not as a trainer, so it displaced an absent one from the padding. With both changes the result is 2.

**Not done.** `compare.py` still uses `step()`, because it kills and slows peer processes, and a job opens its own peer.

## The divisor

It was not changed. The floor is `min(min_cohort_count, trainer_count)` mean step weights, with a default count of 16. These are single runs in the simulator.

| Case | Result |
|---|---|
| Five jobs of 10 steps, in a swarm of 5 trainers: the model's distance, alone and as a cohort | 4.33 and 4.40 |
| The same in a swarm of 16 | 1.59 and 1.60 |
| 500 trainers start at once beside two, and each step covers 70% of the distance to 10 | 7.15, 9.14, 9.74, 9.92 in successive rounds, and never above 10 |

Half of that floor, the first proposal, was not run: a lone phone of five would count 1/2.5 of a step, twice its part of the cohort's.

Known costs:

- The swarm learns of a trainer by its first step. Five new phones in a swarm that has never trained count 1, 1/2 and so on to 1/5.
- A phone that is uninstalled without `leave` stays a trainer. A small swarm with many reinstalls slows down, and from 32 trainers on it needs 8 online.

The first attempt at 500 trainers joined them through one seed in the same instant, and none connected: the simulated link charges
each control message for all concurrent transfers. They now join in waves of 50.

## A few slow trainers

With 32 trainers, 1 to 7 slow ones never filled a batch, and their steps were dropped after K blocks.

| Option | Result |
|---|---|
| Fast trainers join their batch and wait | Each loses its updates for as long as the slowest upload takes. Not built. |
| The slow trainer splits its step into two random shares for two fast peers | The shares need a wide modulus, and must enter one batch together. Not built. |
| A lent step gets a second author id | A restored backup would publish it again under the first. Not built. |
| **A lent step keeps its labels, and later steps pass it** | Chosen. An author's labels then have a gap until the slow batch ends. |

The owner lends at most every 6 rounds, with one spare member. A lender offers its step again after K/2 rounds, since it cannot learn that the batch has failed.
In the simulator, with 20 fast trainers and one on a link of 900 bytes a second, the fast ones make 20 updates in 20 rounds, and all 6 slow steps are published.

**Wrong guess: any fast offer can lend.** After a failed batch, a trainer with an open loan was drawn again, and waited like a slow one. At 600 bytes a second,
the slowest fast trainer then made 11 updates in 20 rounds. Offers now say whether they may lend, which gives 19.

## The checker

`tests/training/step_checker.py` recomputes each estimate from the submitted steps and the blocks' headers. Its first version observed the
wrong writer method, saw no record, and passed every test. It now fails if a peer has a branch that it has not seen.

`night_search.py` then passed 70 further seeds in the default mode and 18 in pairs, with no failure.

## Gemline against FedAvg

`compare.py --no-alone`: 32 peers, 3 of them slow, with churn, for 60 rounds. The baseline is now FedAvg with one update a round from each
fast peer. It used to take the swarm's own number of steps, which hid a low update rate. Each row is one run on a shared machine of 32 cores.

| Task and round period | Load | Round 30, median / worst | Round 60 | Updates a round |
|---|---|---|---|---|
| 5M, 8 s, 12 cores | 30 to over 240 | 1.114 / 1.124 | 1.034 / 1.037 | 0.85 |
| 5M, 7 s, 12 cores | 20 to 60 | 1.054 / 1.054 | 1.023 / 1.023 | 0.90 |
| 50k, 1.5 s | About 35 | 1.086 / 1.086 | 1.024 / 1.024 | 0.92 |
| 50k, 1.5 s, 6 cores | 30 to 70 | 1.125 / 1.125 | 1.042 / 1.042 | 0.75 |
| The same at the same time, with `overlap_threshold_rounds=0` | 30 to 70 | 1.102 / 1.106 | 1.011 / 1.013 | 1.02, with the interval that ends at round 60 |

The column for round 30 is too high: `compare.py` divided by FedAvg's round 36. The first and third rows ran while slow trainers that could not publish still counted in the divisor. At 5M a peer sent 18.5 MB
and wrote 10 MB a round: steps are rounded to 2^-10 of their RMS, and the trainer does not compress them.

The rate misses 0.95 on real peers, although the simulator, where computing takes no time, gives at least 19 updates in 20 rounds. The likely cause
is that a short interval waits for its own publication, which on busy cores ends after the next round is due. With a threshold of 0 it waits only
until then. The default is now 0; [step compression](step-compression.md) has the later runs at 5M.
