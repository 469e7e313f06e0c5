# W440: a trainer's heavier next step was missing from the divisor of its base

**Found by** the simulator's step oracle, in 2 of its first 69 seeds without faults. Steps from one base counted 1.12 times their mean; the test shows 1.41 and 1.5 times.

**Cause.** A trainer begins its next step before the last is published, so a block can have its last step beside other trainers' steps from the base of its next one. The block's divisor had that trainer once, with the weight of its upload.

- If the next step was announced as heavier, the difference went into the cohort for later blocks, but not into this block's divisor.
- If the next step was saved after the upload, the trainer's new offer had its weight, which the owner took for that of the upload. The difference was then in no divisor.

**Fix.** An offer also names the newest base of its steps. A block's divisor includes an author's heavier next step if another author has a step from a later base than its own. Weight that the offers have and the block lacks counts too.

**Wrong guess.** Always adding the heavier weight is simpler, but shortens every round in which all trainers share one base and their weights vary.

**Cost.** One integer an offer. A block that mixes bases is shorter while one of its authors has announced a greater weight.

**Test.** `tests/protocol/test_overlapping_steps.py`.
