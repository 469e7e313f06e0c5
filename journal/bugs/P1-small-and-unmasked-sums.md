# P1: steps went up unmasked or in small sums

**Found.** By a language model's independent check of an earlier release.

**Symptom.** With slow peers, rare words, budgets and handovers, an unmodified owner's log named who typed a word.

**Cause.** Offers waited four rounds, which is less than a slow peer's round. A stripe that few steps touched never filled a batch. A
handover ended every wait at once.

**Fix.** Each member tells its group whether it expects to save another step, and offers wait while enough do. A step is offered on all
stripes, with the same bound throughout a tensor. A handover waits until two rounds before its timeout.

**What remains.** With fewer trainers than `min_aggregation_count`, or a timeout that ends before their next steps, the update must
still converge. Every estimate then moves by that update, so two reads of an estimate reveal it, whatever the upload was. Zeros from idle members would
hide its sender only if their bounds resembled the update's, which they do not know. Phones on small budgets are rarely awake together,
so this is their usual case. These uploads are counted in `exposed_uploads`.

A handover takes up to two rounds, which is also the default timeout of `suspend`, so any wait for a batch would make it time out.
An attempt kept only 0.7 rounds after the batch instead of 2. Six members stepped every two rounds, with batches of at least four, and one suspended:

| Round trip in rounds | Of 20 suspends, exposed before and after | Timed out before and after |
|---|---|---|
| 0.005 | 12, 7 | 0, 0 |
| 0.1 | 11, 6 | 0, 5 |

It was dropped: it hides under half of those steps, and a phone whose `suspend` times out keeps its weight.

A second attempt let a handover wait for as long as enough members were expected to step. Of 10 suspends with the default timeout:

| The other members | Exposed before and after | Timed out before and after |
|---|---|---|
| Step in every round | 1, 0 | 0, 0 |
| Step in every second round | 3, 0 | 0, 2 |
| Have just stopped | 3, 0 | 0, 6 |

It failed, because `suspend` is promised to finish in two rounds. Keeping the step on the phone would lose it in an uninstall. Meeting both needs
the step to be secret-shared among the members that stay, which was not built.

Phones on budgets could fill batches if they woke at common times. That was not built, and would not cover a first burst, which starts at the opening.

**Test.** The first four tests of `tests/protocol/test_exposure.py`. `test_the_only_update_of_a_swarm_is_not_exposed` and
`test_a_suspend_with_the_default_timeout_exposes_no_step` are expected failures.

**Cost.** Fast members publish at the pace of the eighth fastest. The last steps of a run wait until 4 rounds after the others' last, or 2.5
of their intervals, and at most 30 rounds, instead of 4. A sparse step costs the bytes of a dense one, and one more rotation.

**Regressions.** An independent check found that `suspend` timed out in 3 of 4 runs with 40 ms of delay, because it kept only two rounds
of any timeout. It now also keeps half of the timeout beyond six rounds. [H65](H65-trainer-timeout-slow-members.md) is the other.
