# L522: an upgrade from 0.5 can lose the unsent rows of a step that was being published (partly fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Three trainers of 0.5 with `step_rows=sparse` were killed as soon as one stripe had a block of their steps, and were then upgraded. In three runs, up to 60% of a step's rare rows never counted.
The same kill without an upgrade lost nothing, in three runs.

**Probable cause,** from the code. The author learns of its step from a whole branch, which has only a digest of the block's projection. Disk format 3 did not save the projection of an upload, so the author cannot tell which rows were sent.
It drops them all, as 0.5 did after every whole branch ([L421](L421-lost-step-remainders.md)).

**Fix.** The author compares the branch with the one that it had. The rounding noise of the rotation changes every row of a block, so a row whose 64 values are all equal was in none, and stays in the remainder.
The replay of format 3 still drops the remainder, as its writer did. An author that has suspended has no pending step, and is not affected.

| Rejected | Reason |
|---|---|
| The ages in the branch's row statistics | A merged branch has those of one parent, which may lack the author's block. A sent row would then count twice. |
| The owner keeps its last projections across its upgrade | It may upgrade last, or never. |

That left no row after one further block, in the test's small table. But an owner's choice of rows depends only on earlier blocks. So the migration now recomputes it from the author's own statistics, as they were at the end of its log and before each of its last 8 step blocks.
The branch's digest shows whether a guess is right. The author then keeps exactly the unsent rows, whatever later blocks have changed.

**What has no fix.** The digest exists only if the peer that continues the branch had that block in its log, and not yet in its snapshot, when it upgraded. A guess also fails if the author lacked a block that its owner had, or if the divisor differed from the expected one.
Rows that later blocks have changed are then dropped. Without the digest, take one execution in which the owner chose a row for the author's block, and one in which it did not, and another phone's later step added the same amount.
The author's disk and the branch's values are the same in both, and format 3 saved nothing else of that block. Keeping the row would count it twice in the first.

A tester (a language model) checked this argument, and found no gap.

**Test.** `test_an_author_without_the_projection_of_its_upload_keeps_the_rows_that_a_branch_has_not_changed` in `tests/engine/test_step_remainder.py` replaces one whose model had no compressible row. Its case with three later steps is expected to fail, and `test_a_migrated_author_recomputes_the_rows_of_its_upload` passes with them. The runs on real processes were not repeated.
