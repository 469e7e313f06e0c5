# H544: a step that misses the last block can lack a batch (narrowed)

**Found by.** Two runs of 1,000 real trainers on starved machines, which left 19 and 8 steps unpublished, and an independent tester (a language model) with one paused peer of 40.
Later runs left 5 steps of 20,000 trainers and 6 of 2,000. The five were saved in the last second of training.

**Cause.** A step that is [dropped](../block-drafts.md), or offered after the plan, needs a full batch. The next block provided one only if others still trained.

**Fix.** An owner cannot know which block is the last, so each leaves a batch that can hide such steps.

| Draft | What hides a late step | Cost |
|---|---|---|
| 32 batches or more, in steady training | One batch of offers always stays pending until the next block. | Ten steps of each round take a round more: 3% at 320 trainers, and 0.05% at 20,000. The last of them have a block of their own. 400 simulated trainers still made 1.0 steps a round, with a p99 of 1.3 rounds in place of 1.15. |
| Otherwise, 2 batches or more | A late or silent member takes its whole batch to the next block. | A batch of steps for each such member. With one vanishing in every round, 48 and 100 simulated trainers made 0.93 steps a round in place of 0.945 (two seeds each). |
| One batch | A live member is [never dropped](P711-dropped-step-is-exposed.md). | |

If none of the last block's authors is back, or under half and fewer than two batches, the pending offers wait up to 2 rounds for the trainers that are missing. They also fill the batch of slow steps, with or without a loan.

**Result.** Simulated trainers all stop at a random time, and 2% are paused for 0.3 to 1.5 rounds just before. Of 12 such ends at 100 trainers, 4 left steps pending before and 1 after; of 4 at 400, 2 and none.
With 36 real peers, of which one is paused for 1.5 rounds, a step stayed pending in 3 bursts of 3 before, and in 1 of 3 after. Two batches were lost there, and did not wait; they now do. The run at 20,000 was not repeated.

**Test.** `tests/protocol/test_straggler_costs.py`, and `test_a_short_pause_costs_no_step_its_batch` in `test_block_drafts.py`.

## Why the rest has no fix

Take two executions that are equal until every saved step has been published. In the first, nobody saves another. In the second, one phone then does, or returns from a pause with one.
Progress requires the first to publish all its steps within some time, and the owner cannot tell the two apart before the late offer. So in the second, that step is the only unpublished one.

Any estimate that counts it differs from the previous one by that step, whatever masks or zeros it travelled with. Noise that hides it leaves the estimate as wrong as it was without the step, until a later full batch removes that noise.
So [Privacy makes it wait](H19-step-wait-takes-13-rounds.md#why-the-rest-has-no-fix). A longer wait of the last batch, or a reserve in smaller swarms, only moves the limit: at 40 trainers, a reserve would delay a quarter of all steps.

Such a step stays saved through restarts, and does not become stale, since that takes K blocks. `is_waiting_for_batch` is true, a wait names the batch in its timeout, and the next night's first block has it
(`test_a_step_that_no_other_hides_stays_saved_until_training_resumes`).

A tester (a language model) checked this argument, and found no gap.

**Expected failure.** `test_the_last_step_of_a_night_is_published` in `tests/protocol/test_known_issues.py`.
