# W1010: a stopped peer's metrics counted in two windows (fixed)

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [K24](K24-holder-of-a-stopped-peers-metrics.md), which caused it.

**Symptom.** A phone recorded 1,000 examples and stopped. One host was paused while `configure` shortened `metrics_window_s`. Two windows then reported those 1,000 examples. Before K24, or without the pause, one did.

**Cause.** Each of the two holders moves its copy to the window that is open when it gets the settings. Manifests were compared only within a window.

**Fix.** A peer remembers the window in which it has held each such sum, and ignores a copy for another window. Every copy passes the owner.

That did not suffice if the owner also changed between the two windows. So such a sum now also names the round of its stop, which no move changes, and an owner ignores it if a finished window ends between that round and its own window's end.
Listing the manifests in each result was rejected: every peer would fetch 24 bytes for each stop of the window.

**Test.** `test_late_settings_do_not_repeat_the_values_of_a_stopped_peer` in `tests/metrics/test_resizing.py`.

**Cost.** Up to 32,768 manifests in memory, and one integer in each sum. If every holder of a sum gets the settings only after the first new window has ended, the sum is lost, where a later window reported it before.
The sides of a partition still each report what they hold, so sides with different window lengths can both have it, in windows whose rounds overlap.
