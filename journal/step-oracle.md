# The step oracle

## Problem

The [coefficient oracle](coefficient-oracle.md) accepted any coefficient from 0 to 1 for a step. At most a fifth of the seeds had steps, all with their author's joined weight, none announced, and none in a full batch.
Independent testers (language models) then found over a dozen step bugs in plain use.

## Decision

The oracle reads the markers of a branch before and after each step block, when a peer first applies it. That gives the block's steps and their true coefficients, which it carries through merges, and compares with
every estimate and receipt. [The simulator's page](../docs/simulator.md#steps) lists the checks. Half of all seeds run applications that train, and half lower the thresholds of large swarms.

| Option that lost | Problem |
|---|---|
| Take a block's steps from its manifest | An upload covers the labels of dropped steps. |
| Count an announcement once its offer has reached the owner | That misses a peer that never sends it, as in W441. The oracle uses the times of faults instead. |
| Copy the product's weights for a merge with repeated steps | They are an approximation, so the check would only repeat the code. It requires a weighted mean that loses no step. |
| Plant bugs, and search seeds for each | Finding a merge took 3 minutes. One scripted run reaches every planted bug in under a second. |

**Wrong guess:** that a clean `suspend` disturbs nothing. It drops the announcements that are routed through that peer, so the check of the mean excludes those made just after one.

## At ab2b2f82

A small adapter gave the release this simulator. Of 60 seeds with steps, 22 failed: 9 `step mean`, 9 `step receipt`, 3 `step stripes` and 1 `step merge`. Scripted runs, which all pass today, failed there as follows.

| Bug | Check |
|---|---|
| A fifth pending step is magnified; a repeated announcement expires; finished jobs leave the divisor; new settings reset announcements; W216 | `step mean` |
| A returning owner takes training back | `step merge` |
| A step that its author learns of from a whole branch | `step receipt` |
| A stale step counts after a merge | `step staleness` |
| A stale step counts after sleep; `leave` with a step in one stripe | `step stripes` |
| Full batches deadlock | `step progress` |

## New seeds

3,199 seeds with steps ran on six successive commits, after 69 without faults. The last 1,527 ran after all these fixes, and 6 of them failed, each at a deadline.

| Failures | Cause |
|---|---|
| 2 of the 69 | [W440](bugs/W440-heavier-next-step.md) |
| 2 of the 69, and 1 | An announcement was lost with a forwarder that had suspended. It now goes around that peer, and the rest is a limit of [W321](bugs/W321-trainers-leave-the-divisor.md). |
| 1 | [W441](bugs/W441-withheld-announcement.md) |
| 4 | [W442](bugs/W442-first-step-in-some-stripes.md) |
| 1 | [W443](bugs/W443-dropped-step-of-returning-origin.md) |
| 1 | [H444](bugs/H444-fast-trainer-left-out.md) |
| 1 | A copy of a directory that had met no peer, across a generation (W324) |
| 1 | The search was wrong: 2 survivors of 40 trainers cannot fill a batch. |
| 9 | A deadline was missed with slow peers ([H1](bugs/H1-slow-convergence.md)). In the five of the last run that were read, all traffic crossed one slow public peer. |

Of 268 other seeds with lower thresholds, one missed a deadline behind such a peer. Of 24 in pairs, one with slow peers had a divisor that was 1.3e-4 too low at the deadline.

## An author's second step

An author can announce a step while its previous one is pending, and so with the same published steps. The check of the mean counts such an author once, with at most the weight of its first step.
That is at least what the documentation promises. The second step is trained on top of the first, so its base is not that of the others' steps, and [the two add up](../docs/training.md#pending-steps) even for a lone trainer.
If the first was not announced in time, the promise covers neither, and the oracle still demands the first's weight.

Demanding the second's whole weight fails a correct run. In the simulator, `a` announced a weight of 1, and `b` saved a step of 2 and announced one of 3. The first two steps shared a block, and counted 1/3 and 2/3, which is their mean.
The third then counted 3/4. That check would want 1/4 for `a`, and so a block below its own mean.

## Limits

- It follows neither compressed steps nor pairs, and does not notice a divisor that is too great.
- Few seeds have a step that is certainly stale: 4 of these. The scripted test has one.
- The check of `hold` still reads the counter `exposed_uploads`, and a divergence after a forked account still ends its seed.

## Review

An independent tester (a language model) read the exemptions. These remain to be narrowed:

- The convergence check accepts any counted step whose receipt has an inexact scale of 0. W443 needs that only after a conflict of origins.
- The time after a fault in which no announcement is demanded is at least 12 s, however short the rounds are.
- A step has only one announcement, so the oracle cannot see W530.
