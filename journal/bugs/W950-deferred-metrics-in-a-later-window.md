# W950: phones that took turns had no metrics, and their values falsified a later window (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Cause.** The deferral of values that no batch could hide, which was an attempt at [P3](P3-neighbor-receives-own-metrics.md). That entry has the figures.

**Fix.** It was undone.

**Test.** `test_phones_that_take_turns_count_in_their_own_window`.
