# H1000: a slow upload delayed the lent steps without a bound (narrowed)

**Found by.** Two testers (language models), on real processes. In small swarms, the fix for [P711](P711-dropped-step-is-exposed.md) caused it, and no release has it there.

**Symptom.** Ten fast peers and one on a link of 30 kbit/s save a step of 60,000 values each, in rounds of 1 s. The fast ones then save another whenever the last is published or lent.
Their first steps were published after 67 to 112 rounds, against 5.8 to 8.0 before that fix. Meanwhile `mixed_update_index` stood still, and a wait for any later step timed out.

**Cause.** Lenders uploaded at the start of the slow batch, which drops no member that is alive. An uploaded step cannot go to another batch, since the two sums could be subtracted.

**Fix.** A lender only promises a step. The aggregator plans the masks, and asks the lenders for their uploads once the slow ones have arrived.
A step that has been promised for 2 rounds is replaced by its author's next, and is offered like any other. Nothing of it has been sent to that batch, and each lender always holds one step that hides the slow one.

- The slow member's format is fixed by then, so a lender reports a wider extent, and replaces its step only by one within that.
- The first loan of a swarm names no origin, while the later steps do. A lender accepts that if its branch is the one that the loan's owner writes. Without this, the case above still took 112 rounds.
- An owner had one loan at a time, so a second slow step waited for the first, and was exposed in a small swarm. A further loan may now start after 6 rounds, if other trainers can lend.
- The owner, which is the aggregator of a loan, keeps the lenders' ids to itself. Two variants that sent them changed the size of every request, and so the timing of all simulated runs.
  Seed 101 of the fault search then met the open W790, without any loan. In the other, a later collection of ten plain updates had three within the rounding noise, and counted seven as exposed.

| Real processes, in runs that had a loan | Before | After |
|---|---|---|
| Rounds until the first fast steps are published | 17.9, 67.4, 74.3, 114, over 120 | 8.6 to 13.9 |
| Greatest age of a later unpublished step, in rounds | As long as the loan | 0.6 to 4.5 |

Most of the first 9 to 14 rounds pass before the loan, in the batch that finds the member late.
In 76 simulated swarms whose loans were stretched to up to 11 rounds, with 186 kills and pauses, 1,255 steps were replaced, and the step oracle found no violation. On 16 of them, 8 uploads were exposed against 9 before, and no sum overlapped another, against 2.

**Cost.** `benchmarks/step_latency.py steady` with 24 peers, a tenth of them on slow links, made 0.90 and 0.92 steps a round with two seeds, both before and after, for 1.50 and 1.46 MB a peer and round against 1.48.
An upload of a batch with lenders has 2 more bits a value, or half a bit if compressed, and 6 or 1.5 in segments of under 4,096 values; that is computed, and not measured.
The lenders' uploads follow the slow one instead of overlapping it. A lender that vanishes meanwhile makes the slow member upload again. Each replacement publishes a step that is about 3 rounds old.

**Callers that wait.** Ten peers that saved one step each, and waited for it, still took 54 rounds beside one at 128 kbit/s, with 2M parameters.
Two promises conflict there. Until those steps are published, the peers cannot tell whether more will follow. If none does, the slow step is alone in its sum, or is never published.
The bound on delays wins, since privacy is promised only where a step waits for a full batch, and it still does so there.

So a lender that has neither saved nor announced a next step offers the lent one again after 3 rounds. It goes to the batch that asks first, and the other is refused. The lender's next step takes up the promise.
The ten then took 6.2 rounds. A slow step without lenders at the end of its upload is uploaded again. It stays pending if it needs a full batch, and is otherwise exposed once it has found no others (P1), as in P711.

| Variant | Why it failed |
|---|---|
| Withdraw whenever no replacement comes | It exposed the slow step at each end of training, in six more tests. |
| Withdraw in every loan | A tester's callers that saved a step every 12 rounds made 6 of 6 loans fail, and under `hold` the slow trainer published nothing (H1252). After one such loan, a lender now withdraws no more until its restart, and waits for the slow upload. |
| Cancel the promise at the withdrawal | A slow member that has not measured its link takes itself for a lender, and refused its own upload after a slow invitation. |

In 30 simulated swarms with stretched loans, 69 faults and a varying share of callers that wait, the step oracle found no violation, and `hold` exposed nothing.
On nine of them, 42 loans had a sum and 27 none, against 79 and 4 without the withdrawal. Slow peers had 6 exposed uploads against 2, and all peers 48 against 94.

**What remains.** A caller that waits needs about 6 rounds, since its first batch has to find the slow member.
The newest step of a lender that has saved or announced another waits for the slow upload, if no further step follows, or only steps outside the extent. Each further bit of margin would lengthen the slow upload.

**Tests.** In `tests/protocol/test_straggler_costs.py`: `test_lenders_that_train_on_publish_each_step_during_a_slow_upload`, `test_lenders_that_wait_for_their_steps_withdraw_them`, and those after each. `tests/engine/test_step_remainder.py` checks the sparse rows of replaced steps.
`test_a_slow_upload_delays_the_publication_of_a_full_batch_by_at_most_4_rounds` is expected to fail, and so is the case of `test_a_step_on_a_slow_link_is_not_exposed_in_a_small_swarm` in which the others wait.
That test, and those that need a loan to last, now announce the lenders' next steps, as a trainer does.

**Check.** A second language model found that the two executions are indeed alike. But under 32 members and without a budget, hiding the slow step is an aim and no promise.
