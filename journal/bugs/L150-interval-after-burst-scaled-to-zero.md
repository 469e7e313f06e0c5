# L150: the interval that missed a burst was scaled to zero

**Found by.** A language model's independent check of the clients.

**Symptom.** With a budget and intervals that overlap with mixing, one interval of each burst counted 0, although `synchronize()` returned True.

**Cause.** A throttled peer counted as cut off, so its deferred progress was shortened by the norm of its unpublished update.

**Fix.** Only a peer that neither mixes nor is throttled is cut off.

**Test.** `test_an_interval_that_misses_a_burst_counts_beside_an_unpublished_update`.

**Cost.** None.
