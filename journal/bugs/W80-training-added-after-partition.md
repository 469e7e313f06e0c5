# W80: training with provisional weight was added to that of the real weight

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** Both sides of a partition trained to 10, one of them with provisional weight. The healed swarm stayed at 16.7.

**Cause.** The same weight scaled the steps of both sides, and all provisional mass was released.

**Fix.** A peer with provisional updates records how far its partners' training distance has advanced. At the release, a trainer's peer cancels that length of its provisional change with a rebase receipt, so the target is still the average of receipts.

**Test.** `test_training_on_both_sides_of_a_partition_counts_once`.

**Cost.** A defaulted field on disk. A distance is an upper bound, so noisy training cancels all, and the two sides are averaged. A peer that has never had a trainer cancels nothing.

An independent check found that the training still counted twice (16.7 for 10) if the cut-off phones left before the heal: a leaver's mass became a withheld share, which nothing cancelled. It now stays provisional mass at the successor (L50), which cancels it. The test is `test_training_on_both_sides_counts_once_if_cut_off_phones_hand_over_before_the_heal`.
