# W1010: a stopped peer's metrics counted in two windows (fixed)

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [K24](K24-holder-of-a-stopped-peers-metrics.md), which caused it.

**Symptom.** A phone recorded 1,000 examples and stopped. One host was paused while `configure` shortened `metrics_window_s`. Two windows then reported those 1,000 examples. Before K24, or without the pause, one did.

**Cause.** Each of the two holders moves its copy to the window that is open when it gets the settings. Manifests were compared only within a window.

**Fix.** A peer remembers the window in which it has held each such sum, and ignores a copy for another window. Every copy passes the owner.

That did not suffice if the owner also changed between the two windows. So such a sum now also names the round of its stop, which no move changes, and an owner ignores it if a finished window ends between that round and its own window's end, and has at least as many examples of one of its names.
Listing the manifests in each result was rejected: every peer would fetch 24 bytes for each stop of the window.

In 300 simulated runs, 3 phones stopped around two changes of the window or the round period, each with one of 4 hosts paused for 2 to 20 rounds. Only those phones recorded, which favors the comparison of examples.

| Of 900 stops | Counted twice | Lost |
|---|---|---|
| With the remembered windows only | 6 | 2 |
| With the round of the stop | 0 | 13 |
| With the comparison of examples too | 0 | 3 |

On real processes, with a paused holder and all other hosts replaced, 3 of 4 runs counted twice before, and none of 4 after.

**Test.** `test_late_settings_do_not_repeat_the_values_of_a_stopped_peer` in `tests/metrics/test_resizing.py`.

**Cost.** Up to 32,768 manifests in memory, and one integer in each sum. If the first window after a stop is finished without its sum, because its holders or that window's owner got the settings late, the sum can be lost, where a later window reported it before.
The sides of a partition still each report what they hold, so sides with different window lengths can both have it, in windows whose rounds overlap.
