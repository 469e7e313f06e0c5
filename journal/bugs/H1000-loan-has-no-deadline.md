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

**What remains.** The newest step of a lender waits for the slow upload if its author saves no other, or only steps outside the extent.
For the first case, no fix exists. Let all trainers save one step, and save the next only once that is published, or never. Until it is published, the peers cannot tell which.
If the fast steps are published without the slow one and no others follow, the slow step is alone in its sum, or is never published. So the full batch needs them.
The second case is the price of the slow member's bytes: each further bit of margin lengthens its upload.

**Tests.** In `tests/protocol/test_straggler_costs.py`: `test_lenders_that_train_on_publish_each_step_during_a_slow_upload` and the three after it. `tests/engine/test_step_remainder.py` checks the sparse rows of replaced steps.
`test_a_slow_upload_delays_the_publication_of_a_full_batch_by_at_most_4_rounds` shows what remains, and is expected to fail. It contradicts `test_a_step_on_a_slow_link_is_not_exposed_in_a_small_swarm`.

**Check.** A second language model found that the two executions are indeed alike. But under 32 members and without a budget, hiding the slow step is an aim and no promise, so there the wait is a choice.
