# H480: returning phones divided most blocks of the evening by the morning's cohort

**Found by.** An independent tester (a language model), on real processes. The [new divisor](../divisor.md) and [L301](L301-step-in-some-stripes.md) had introduced it together.

**Symptom.** Twelve jobs were interrupted one by one, and 9 or 10 of them kept a step that only some stripes had published. When they returned, one a round, the steps of two steady trainers
counted 0.24 in the worst stripe and 0.32 on average, instead of 0.5. The release drops such steps, and kept 0.5 after kills. In a large fleet, some phone returns in every round.

**Cause.** An uploaded step is published however late, and its block is divided by the greatest cohort since its base. The owner put it into the next block, with everyone else's steps.

**Fix.** A step is *late* if its base is over K steps of each present trainer old, and would raise the divisor. While others train, an owner collects late steps at most every 6 rounds.
They get their own block if both groups fill a batch. The divisor's rule is unchanged. The same run then gave 0.41 and 0.42.
Its weights were those of a fleet, in which a returning phone has 0.5% of the evening's. With equal weights, the mean stayed at 0.35, since the waiting phones are then much of the divisor.

| Rejected | Why |
|---|---|
| Always a block of their own | It would show a lone late step to its owner, and could double every peer's downloads. |
| The present divisor for late steps | Steps from one base could again count more than their mean. |
| The author scales its upload down | A saved step is immutable, and its receipt has only the block's divisor. |

**Test.** `tests/protocol/test_late_steps.py`.

**Cost.** A returning phone waits up to 6 rounds for its old step, and is in the divisor meanwhile. There is up to one more block in 6 rounds.

**What remains.** With fewer late steps than a batch, up to one block in 6 is still shortened. So is a block with the late step of a slow or a stopping phone, or one that needs it to fill its batch, and any in pairs.

**A further attempt.** The author halved the weight of its late step until the present divisor sufficed, and gave it the newest base, with the record of [L305](L305-limit-between-stripes.md).
In the test, 12 rounds of the others then moved the model by 12.0, instead of 10.1 and 11.0. But it changed saved steps in plain use, the late steps counted 43% less, and none of their receipts was exact. It was not kept.

**Expected failure.** `test_a_late_step_shortens_no_step_of_the_present_trainers` in `tests/protocol/test_known_issues.py`.
