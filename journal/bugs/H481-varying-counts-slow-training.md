# H481: training is slower if example counts vary from round to round (mostly fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Ten phones ran jobs of six rounds, whose counts were log-normal with a sigma of 0.7 around each phone's mean. A round of all moved the model by 0.72 of their mean.
The release gave 1.01, but up to 1.41 from one base. With constant counts, the two gave 0.99 and 1.00.

**Cause.** A job announces each round with the count of the previous one. A round that overlaps a block counts with the lesser of the two, while the divisor has reserved the announced one.
`train_round` cannot announce its real count when it begins.

**Fix.** Two changes, neither of which lets a step count more than its own weight.

1. A block records its cohort under the newest base of its steps, not under its own position. A block of older bases has spent nothing of a step's mean, so it limits neither its weight nor its divisor.
   With overlap, that is the block which arrives during nearly every step. If an upload has a step that no offer names, the block counts as one of the newest base.
2. A job announces the lower quartile of its last 8 counts. The divisor wastes only what it has reserved beyond a late round's count, and a low announcement is seldom above that.
   The peer expects the same of the next step, so that no further offer is needed.

The table has the model's move for a round of all jobs over their mean, in the simulator, with a sigma of 0.7. Two figures are two seeds. With constant counts, the release gave 0.94 to 0.97, and all others 1.00.

| Jobs | Release | Before | Change 1 | Both |
|---|---|---|---|---|
| 10 that start together, 6 rounds of 0.8 periods | 0.94, 0.93 | 0.73, 0.67 | 0.94, 0.93 | 0.93, 0.93 |
| 10 with random phases, 25 rounds of 0.8 periods | 0.94, 1.01 | 0.67, 0.55 | 0.98, 0.67 | 0.98, 0.87 |
| The same, of 0.2 periods | 0.94, 0.94 | 0.82, 0.77 | 0.82, 0.77 | 0.87, 0.84 |
| The same, with durations in proportion to the count | 0.95, 0.89 | 0.62, 0.57 | 0.79, 0.81 | 0.89, 0.96 |
| 24 of those | 0.98 | 0.59 | 0.76 | 0.90 |

With the later limit for each base and the new timing of collections, the five rows gave 0.89, 0.88; 0.98, 0.93; 0.87, 0.85; 0.87, 0.96; and 0.85. The tester's run on real processes was not repeated.

| Rejected | Why |
|---|---|
| A light round counts with its announced weight, or its block gets a lower divisor | It magnifies a round of few examples. |
| The least of the last 3 or 8 counts | It is up to 0.05 faster or slower, and one tiny round then mutes as many later ones. |
| The owner scales the late steps of a base to the sum of their announcements | It needs a factor for each upload, which its receipt cannot know if the upload was repeated. |

**What remains.** A block that mixes two bases is divided by the greater of their weights, which differ by chance, and light rounds waste their reserve. Only the first part falls with the number of phones.
The table has 20 rounds in the simulator, from random phases. Two figures are two seeds. Neither variant was kept.

| Phones, duration of a round | Now | A cohort has only the next step of a late author | Every round counts with at most its announced weight | A divisor for each step, computed from the same runs |
|---|---|---|---|---|
| 10, 0.2 periods | 0.87, 0.87 | 0.87, 0.87 | 0.90, 0.91 | 0.96, 0.95 |
| 40, 0.2 periods | 0.92 | 0.92, 0.90 | 0.94, 0.91 | 0.99, 0.96 |
| 40, 0.8 periods | 0.88 | 0.87, 0.85 | 0.88, 0.86 | 0.90, 0.89 |
| 40, in proportion to the count | 0.88 | 0.90, 0.83 | 0.86, 0.90 | 1.01, 1.01 |
| 150, these three | 0.96, 0.86, 0.78 | | | 0.99, 0.89, 0.94 |

The second variant also drops half of all weight. The last column was not built.

**Why the rest stays.**

- *The reserve.* The first block from a base cannot wait for a slow trainer, and does not know its count. It is the same in an execution where that round has its announced count, and in one where it has a single example.
  What it leaves for the first could be given to the second only by magnifying that example. Leaving nothing would give every late round the weight 0.
- *The mixed block.* A masked batch is one sum, and so has one divisor, which must suffice for its oldest base. Late steps can have their own only in a batch of 8 and a block of their own, or if their authors scale them after they were saved.
  That gives a step another weight in each stripe and each upload, and was [built and dropped](H480-late-steps-shorten-blocks.md) for late steps.

**Cost.** A late round of a phone whose counts vary counts with about 0.4 of its mean count by calculation, where it had 0.62. After a lasting rise of the counts, that lasts for 7 rounds instead of one.

**Three errors that came with it.** 12,000 seeds of the step model found the first two, and the first 3,000 neither. The fault search found the third.

| Error | Fix |
|---|---|
| A transfer dropped silent trainers, since an earlier block's cohort had them. That block may now be of older bases. | The transfer has them too. |
| A merge with a repeated step raises the step count, so one model had two. A step from the lower did not limit one from the higher. | A block counts as one of the last merge's base at least. |
| A divisor was 1e40, probably because an offer's excess over its announcement was more than the weight of a block that lacked that step. | The excess is a ratio of the offers alone. |

**Tests.** `tests/training/test_varying_counts.py`, `tests/protocol/test_overlapping_steps.py`, and the mutant `COHORT_HAS_OLDEST_BASE`.

**Check.** A tester (a language model) found by reasoning that the argument holds for the reserve and for late steps that fill no batch, and that a full batch of them needs no block of its own, since a block could list a divisor for each of its collections (untried).

**Expected failure.** `test_a_step_and_a_later_one_from_its_base_move_the_model_by_their_mean` in `tests/protocol/test_known_issues.py`.
