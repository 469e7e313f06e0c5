# K10: sums that are compared over rounds name a word's typist (open)

**Found by.** An independent tester (a language model), on real processes: the blocks in an owner's log named the typist of 19 of 19 planted words.

**Cause.** A sum shows which rows have changed, and its manifest shows its authors. The typist is in every sum with the word.

**Measured.** `python -m tests.simulation.typist_inference` has 66 simulated phones with default compressed steps for 30 rounds. Half of a phone's steps have a word that only it types.
A word counts as named if its typist's posterior probability exceeds a half. Each figure is one run.

| Phones that step in a round | Batches | From the blocks alone | By the best peer | By any peer | Dials a peer and round |
|---|---|---|---|---|---|
| 70% | Default | 48 | 63 | 65 | 0.73 |
| | Fixed | 48 | 61 | 65 | 0.66 |
| | Drawn anew in each round | 48 | 65 | 66 | 0.78 |
| 95% | Default | 0 | 59 | 66 | 0.74 |
| | Fixed | 0 | 44 | 56 | 0.62 |
| | Fixed, 120 rounds | 39 | 65 | 66 | 0.59 |
| 100% | Default | 0 | 41 | 56 | 0.72 |
| | Fixed | 0 | 0 | 0 | 0.46 |
| | Drawn anew in each round | 0 | 62 | 66 | 0.98 |

**Failed attempt.** With fixed batches, each phone keeps its position for good, and batches are fixed ranges of positions. A range with too few offers joins the next. That hides the typist within its batch only if no phone ever misses a round.
With 5% absent, partial sums name 56 words where the blocks name none, and a night has 2,880 rounds. Fixed ranges also vary in size, and the largest sets the pace of a block. They remain as the planner `fixed` of that script.

**Why no choice of batches fixes it.** Every peer must get each block, and exactly-once publication lists its authors. Take two phones of which one is absent in some round. The execution in which one types the word and that in which the other does then have different blocks.
Making them alike needs noise that stays in the model, which is differential privacy, or blocks that wait for every phone, which Progress forbids. No counter can single out such a round, since a peer does not know which rows are rare.

**Test.** `test_blocks_that_are_compared_over_rounds_name_no_typist` in `tests/protocol/test_subtraction.py`, which is expected to fail.

**Check.** A tester (a language model) found by reasoning that the argument holds for an owner, which knows who has offered, but that exactly-once publication needs only unique labels, so unlinkable ones could hide who was absent from the peers that see only blocks, at the cost of manifests without ranges (untried).
