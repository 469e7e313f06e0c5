# L880: neighbors lost the cover that they had given to a failed batch of metrics (fixed)

**Found by.** A simulated search for the cause of a window that lacked 3% of its examples, and an independent tester (a language model) on real processes.

**Symptom.** Without any fault, windows lacked 10% to 50% of some running peers' examples. With 80 ms round trips, each interrupted job cost its window 1,500 to 2,000 of 7,000.

**Cause.** A neighbor subtracts its cover when it uploads it. It took that back only at a second invitation, and only if the owner had not collected its entry meanwhile.

**Fix.** The stopping peer tells each member whose cover it has not used (`UnusedCover`). Cover that cannot return to its entry becomes a sum of the same window, and counts as an [exposure](P3-neighbor-receives-own-metrics.md).

**Test.** `test_cover_counts_although_its_batch_has_failed`. The search stops 1 to 13 phones in each of 6 windows, mostly around the collection. 3 of 30 seeds lost cover before, and none of those or of 25 new ones after.

**Cost.** Up to 7 small calls at a stop.
