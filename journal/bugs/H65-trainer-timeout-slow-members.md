# H65: fast trainers time out while a batch waits for slow ones

**Found by.** A language model's independent check of the fix for P1.

**Symptom.** With 8 trainers of which one is slow, the small Gemline task reached 1.24 times the perplexity of FedAvg, with
42 mix timeouts. Release 0.3 reached 1.035. With 16 peers in one group it was 1.053 against 1.034. Each is one run.

**Cause.** A batch waits up to 30 rounds for the eighth member, and a trainer acts as if cut off after 5.

**Fix.** The peer reports `is_waiting_for_batch`. While it does, the trainer's timeout counts from the peer's last mix, for up to 3/4 K
rounds. `suspend` extends no wait, and no longer does so on a slow peer either.

**Test.** `tests/training/test_batch_waits.py`. One rerun of the case gave 1.050 times FedAvg, with no timeout and no deferred update.
That is still above the target of 1.03.

**Cost.** The ratio compares equal numbers of local steps. Every sum of 8 needs the slow member, so all train at its pace: 73 updates in
60 rounds, and a perplexity of 64.8. It was 62.0 with the timeouts, and 57.3 with release 0.3, which exposed sums of 7.
A group with 8 fast trainers does not wait.

## Why the pace has no fix

With `f < 8` fast trainers, each block [needs](H19-step-wait-takes-13-rounds.md#why-the-rest-has-no-fix) steps of `8 - f` slow ones, and a step counts in one block. If `s` slow trainers each make `r` steps a round,
there are at most `s * r / (8 - f)` blocks a round. With 7 fast trainers and one that is ten times slower, that is 0.1. A fast trainer goes on training meanwhile, and its next step has that progress.
The bound rises with `s`. We did not measure how near the schedule comes to it for large `s`.

### A test of that argument

A language model tried to break it. The bound holds, but **`r` is fixed only for a slow link.** A slow processor can save a step after fewer local steps. Eight real processes ran 40 rounds under `hold`, and one's local steps took ten times as long.

| `steps_per_update` of the fast trainers, and of the slow one | A fast trainer's updates | Exposed uploads |
|---|---|---|
| 10, 10 | 5 | 0 |
| 10, 1 | 39 | 0 |

Each row is one run.

### The corrected argument

The bound holds for the rate `r` at which slow trainers save steps. A trainer could raise `r` only by overriding `steps_per_update`, and only in one case of three:

| The slow trainer has | `r` is limited by |
|---|---|
| A slow link | Its uploads, whose size does not depend on the number of local steps. |
| A local step that takes over a round, or an application that calls `submit_update` or runs a job | That step or that application. The peer has nothing new to save. |
| A slow processor, and many short local steps | The setting. |

In the last case, the pace is bought with what the eighth step is for. Its part of the sum shrinks with its local steps: at a tenth of them, it has a hundredth of the energy of each other step if successive gradients agree, and a tenth if they are independent.
The sum is then that of the seven to within 4% or 12% of its norm, and in the limit it is [a step of zeros](P620-steps-of-zeros-fill-batches.md). So Privacy and the pace still exclude each other, by degrees.
An operator who accepts that can lower `steps_per_update` on slow phones, or `min_aggregation_count`.

A tester (a language model) checked the corrected argument, also against splitting a slow step over several blocks, and found no gap.

**Expected failure.** `test_too_few_fast_trainers_publish_a_step_in_each_round` in `tests/protocol/test_known_issues.py`.
