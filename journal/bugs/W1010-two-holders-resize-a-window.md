# W1010: a stopped peer's metrics counted in two windows (partly fixed)

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [K24](K24-holder-of-a-stopped-peers-metrics.md), which caused it.

**Symptom.** A phone recorded 1,000 examples and stopped. One host was paused while `configure` shortened `metrics_window_s`. Two windows then reported those 1,000 examples. Before K24, or without the pause, one did.

**Cause.** Each of the two holders moves its copy to the window that is open when it gets the settings. Manifests were compared only within a window.

**Fix.** A peer remembers the window in which it has held each such sum, and ignores a copy for another window. Every copy passes the owner.

**Test.** `test_late_settings_do_not_repeat_the_values_of_a_stopped_peer` in `tests/metrics/test_resizing.py`.

**Cost.** Up to 32,768 manifests in memory.

**Open.** If the owner also changes between the two windows, and the late copy passes no peer that had the first, it still counts twice. That case of the test is an expected failure.
A finished window would have to list those manifests. That was not built.
