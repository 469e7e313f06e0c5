# L881: a suspend that succeeded late dropped its metrics (fixed)

**Found by.** An independent tester (a language model), on real processes. Nights of short jobs without faults lost 4 to 9% of all examples, mostly in this way.

**Cause.** The handover of metrics started only once the suspend waited for nothing else, and gave up at a deadline before the timeout. A suspend that became ready between the two ended without it.

**Fix.** The handover starts 2 s before that deadline at the latest.

The fleet's step counts were also 8 to 17% low in such nights. A stop handed them over only with a value of the same window, and now does whenever the fleet collects windows.
After both fixes and [L880](L880-cover-of-a-failed-batch.md), six nights of 12 real phones reported all 229,212 examples, 464 of 468 exposed steps and 856 of 873 published ones.

**Test.** `test_a_suspend_that_succeeds_just_before_its_timeout_has_handed_over_its_values` and `test_the_steps_of_a_peer_that_stops_count_once`.
