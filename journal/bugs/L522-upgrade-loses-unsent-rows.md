# L522: an upgrade from 0.5 can lose the unsent rows of a step that was being published (open)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Three trainers of 0.5 with `step_rows=sparse` were killed as soon as one stripe had a block of their steps, and were then upgraded. In three runs, up to 60% of a step's rare rows never counted.
The same kill without an upgrade lost nothing, in three runs.

**Probable cause,** from the code. The author learns of its step from a whole branch, which has only a digest of the block's projection. Disk format 3 did not save the projection of an upload, so the author cannot tell which rows were sent.
It drops them all, as 0.5 did after every whole branch ([L421](L421-lost-step-remainders.md)).

**Fix.** None was tried. The owner would have to keep the projections of its last blocks across its own upgrade. An author that has suspended has no pending step, and is not affected.

**Test.** `test_a_remainder_survives_a_branch_with_a_step_that_format_3_has_uploaded` is an expected failure.
