# Checks that do not trust the product

## Problem

Real swarms drifted after most of their weight was killed, while every check passed. Several checks took their limit from
the behavior under test:

- Convergence compared a connected set with its own mass over its own weight, which includes a magnified remainder.
- A saturated link stopped the convergence and handover clocks, and a reported wait for weight extended them.
- Staleness read the peer's own counter.
- A handover that timed out during faults was never a failure.
- Same model compared magnitudes, so an update could count with the opposite sign.

## Decisions

Each count is for the protocol at the time that the check was written. Any change to the protocol reshuffles the seeds.

| Check | Choice | Result |
|---|---|---|
| `stability` | A bound around the settled average, with no term for what the connected peers hold | 23 of 142 mass kills failed (seeds 0 to 299). With remainders rounded for their holder's weight, 0 of 383 did (seeds 0 to 399, and 700000 to 700399). |
| Stability in `pushsum run` | The same bound on samples. Each machine measures from its own reference, and the checker subtracts that reference's error. | `mass-kill.toml` failed 3 of 3 runs with the old rounding, at errors of 0.005 to 0.015, and passes with the new. |
| Deadlines | 60 rounds, and 6 rounds of the slowest peer | 13 of seeds 700000 to 700399 failed: 11 lacked weight, and 2 had slow peers on full links. |
| `stale peer rate`, `stale share rate` | Markers in an added phase; the oracle's debits and credits | With both limits removed and the counter kept, 20 of the 24 seeds that had a heavy enough peer failed. Unmodified, 2 of 46 failed: a peer that restarted with no saved `mixed_at` was not limited. |
| `handover during faults` | The clock restarts whenever an injected fault starts or ends | 3 of seeds 0 to 299 failed. |
| `negative update` | Minus the update's peak coefficient | See below. |

`mass_kill` and `stale_return` run after a seed's other phases, with their own random streams. Eight peers of equal weight
cannot lose 90% and keep two survivors, so heavy peers join first.

## What did not work

- **A lower bound of 0** on a coefficient failed 23 of 800 seeds, down to -0.28. The three that were traced followed the join
  of heavy peers. A correction that is credited late subtracts a mean that its receiver no longer holds. The weaker bound
  accepts these; no change to the protocol was tried.
- **A flat deadline for all mass** contradicts Same model. In 3 of the 11 seeds that lacked weight, the target counted an update
  1.9 to 2.8 times, which no peer may serve before the departure timeout. So the pending mass of a peer that outweighs the
  connected set gets that timeout, once everything else has converged. The oracle's accounts decide that, not the peer's status.
- **Limiting every stale share** reported a withheld rounding remainder, with values of 1e-6. The check now skips a share
  whose values are within the target error.
- **Starting the stability check at the first settled round** was too early for a slow peer whose tensor had just shrunk.

## Limits

- A handover with slow peers has a deadline of 60 rounds, which outlasts the faults. Only the last phases check it.
- The exemption for a share to its own sender reads the share's scale, which the sender chooses.

## The remaining failures

At eb028f7, 44 of the 10,010 seeds from 900000 failed. None of them had guided a fix.

| Check | Seeds | Note |
|---|---|---|
| `convergence` | 900487 900881 901377 903056 904146 904288 905380 905837 906432 908287 | Not traced. |
| `handover during faults` | 900270 900677 901309 904576 906395 907865 908440 909937 | Not traced. |
| `published update` | 900740 902220 906030 906131 906471 906489 908416 | Not traced. See below. |
| `publication progress` | 902082 902207 902403 903805 905468 906141 908761 | Not traced. |
| `progress` | 901117 907003 909159 | Not traced. |
| `mass` | 901927 908087 | Both were errors of the oracle, and pass since it was corrected. |
| `stale share` | 903209 907534 | Not traced. |
| `current` | 905476 908672 | The peer took itself for the last one after another had left. Not traced further. |
| `stability` | 902630 | 1.05 times the limit, from pending mass that a survivor uploaded after a mass kill. |
| `handover progress` | 903727 | Not traced. |
| `stale share rate` | 909987 | Not traced. |

In earlier searches, nearly all late seeds had [saturated links](saturated-links.md), and the stale shares followed a wall clock that was set back, or reached a leaver.

The dominant-peer search failed 9 of seeds 0 to 1039 (97, 289, 533, 602, 697, 849, 919, 956, 1024), all with `published update` and none with `same model`.
In four of five that were traced, a member uploaded and restarted, and no part of the sum came back to it. Two of them held no weight. The update was
with its former owner's group, and gossip had not brought it to the member's new one.

In all seven `publication progress` seeds, the former owner had left and the member did not know its successor. Six pass since it takes the successor from its outbox.
After that fix, at 946bf34, 42 of the 10,000 seeds from 1000000 failed. None was traced.

| Check | Seeds |
|---|---|
| `convergence` | 1001924 1002112 1002437 1002912 1003086 1003235 1003912 1004704 1005227 1006216 1006881 1007696 1008907 |
| `published update` | 1001820 1002179 1002666 1002746 1002981 1003758 1004728 1005392 1007868 1009415 |
| `handover during faults` | 1001612 1003067 1004048 1006351 1007251 1008555 |
| `stale share` | 1001335 1002761 1004755 1009471 1009789 |
| `publication progress` | 1003432 1007703 1007984 |
| `handover progress` | 1007308 1007798 1009549 |
| `progress` | 1000111 |
| `negative update` | 1008949 |

## Checks that had become weaker

A review by a language model listed these after the core was replaced.

| Check | State |
|---|---|
| The version jobs skip the long simulations | Still so. They took 1,612 and 1,793 s beside the main job's 1,842 s, so they have no time to spare. They run the fault search and all shorter simulations. |
| A scale of 1.5 was checked only in the simulator | Restored, on real processes, in `training/test_unplugging.py`. |
| `test_job` forced one block | It also runs with one block for each step, and requires the same mean. That needs `min_cohort_count=1`: by default, a job that has ended fills the cohort with the mean weight, and the sum was 13% shorter. |
| Pairs allowed batches after handovers | `pairs/test_swarms.py` now requires that only the stopping author is asked for an upload while all peers have updates, and that one batch is summed. |
| The privacy test skipped refinements | It already scores them, as the role `refiner`, and requires that there are some. |
| Nothing bounded open tunnels | `protocol/test_nat.py` allows 84 for 21 idle peers. Five seeds had 62 to 71, and one without the idle timeout had 98. |
| The lattice tests are recordings | Still so, since only the decoder remains. Once, the encoder of 0.4 coded 1,000 transfers with the sizes and scales of its property test, 470 of them with refinements. Today's decoder gave the same bits for all. |
| Two tests wait for all joins | Unchanged. We could not tell which two were meant. The wait in `peer/test_generations.py` is as old as its test, and that in `test_job` only precedes its barrier. |
| A budget test ignored the result of `suspend` | It must be False exactly if the checkpoint has deferred progress. |
| The oracle skipped a copy's step receipts | A scale above 0 now requires that the step counts. 40 seeds with copies passed, and 10 of them reached the check. A step may still count at a scale of 0, since another copy can publish it. |
| A seed ends at a forked account | Still so: the fork is a real divergence (L500). No seed of 200 with only snapshots, partitions and kills ended there, so a check of the recovery had no case to test it. |
| Seeds with `hold` had no handover | They now end with a `suspend` or a `leave`, within the usual deadline. That found [H970](bugs/H970-held-leave-with-one-neighbor.md). |

**Wrong guesses in that handover.** A stopping peer first saved an ordinary update, which can be too small to count towards a batch, and three seeds stalled. It now saves one as large as the others'.
In one of them, with no spare members, its batch of three failed in every round while three other peers published; that was not traced further. Three more seeds left with an update that was not final, for which `leave` waits by design.

**A step rate over too few rounds.** `test_only_the_slow_links_are_leaves_until_they_are_fast_again` required 0.9 steps a round of ten fast trainers in 8 rounds, and read 0.875 on fbf087ba. Their rate over 32 rounds was 0.92.
They save together, so 8 rounds have 7 or 8 steps of each. A replacement allowed 7 steps in the first 8 rounds, which a second language model found weaker. The first assertion passes again, so the test has it, and also requires 0.9 over 32 rounds. The rate was 1.00 in two seeds before [slow steps got lenders](bugs/P711-dropped-step-is-exposed.md), and 0.93 to 1.00 in five on 33703ea7.
In the one run that was traced, seven trainers had drifted 0.6 rounds from the other three, and waited for them to fill a batch.

**A divisor that relied on forgotten announcements.** `test_progress_behind_a_step_that_waits_for_a_batch_stays_local_and_is_not_lost` suspends the peers of 31 trainers, and expected the minimum cohort of 16.
Since [W961](bugs/W912-all-trainers-restart.md), their open announcements survive that, and the divisor is 32. The test now expects 16 if the trainers have closed, and 32 otherwise.
