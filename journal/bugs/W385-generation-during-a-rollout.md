# W385: a generation during a rollout had the wrong weight (fixed)

**Found by.** An independent tester (a language model), on real processes. The search over rollouts found the second form.

A new generation takes its weight from the map of joins. If the old side has it too, its directories bring the weight that they hold instead, and the difference must be corrected.

| Symptom | Cause |
|---|---|
| The weight of a peer that had left on the old release counted twice. | The map carried it, and its successor brought it. Moving its join to the later generation had no effect, since the accounts keep the greatest carried weight. |
| The weight was wrong by the surplus of a peer that had upgraded and then left. | Only that directory knew its surplus. |

**Fix.** Both are now *corrections*: weights without mass, which a disk adds to each later generation that old directories are in. Whoever enters an old leaver in the map keeps its correction, and a leaver passes all of its own to its successor.
An entry's id depends only on the correction and the generation, so several disks add it once.

| Rejected | Reason |
|---|---|
| Compute the correction from the announcements alone | It needs no particular disk, but would repeat the entries that 0.5 has already added. |
| Let the carried weight of an account fall | It needs two more fields in every block, and a mark in every join. |

**Cost.** A correction is in doubt for good, so it stays in a tentative sum, without mass, until the next generation. It waits while its disk is asleep.

**Test.** The rollouts `1d0bd08-0` and `1d0bd08-7` in `tests/upgrade/test_rollouts.py`.
