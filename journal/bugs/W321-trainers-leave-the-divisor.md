# W321: trainers left the divisor while steps from their base were still to come

**Found by.** Independent testers (language models), on real processes, in four forms. None needed a fault.

| Trigger | The model moved by | Cause |
|---|---|---|
| A wake slot whose first round takes over 20 s | 1.7 to 2.9 times the mean | A second announcement did not extend the first. |
| A step that takes much longer than the one before it | 1.5 times | The same, after the announcement that a saved step implies. |
| 40 jobs of one round | 1.4 to 1.75 times | A finished job left the divisor, although its step had used its part of the mean. |
| `configure` or `publish` during a step | Each step up to whole | The new engine had no announcement, and the owner no table. |

**Fix.** The rule was replaced: see [the divisor of steps](../divisor.md), which also has the options that lost, the limits and the costs.

**Still open.** An announcement that no live owner has, and a heavier step whose author cannot know of the first block yet. That entry's limits say why; each has a test that is expected to fail.
Neither is impossible to fix, only costly. The first block after a failover could be divided by the weight of all trainers in the map of joins, which would cover all but first and heavier steps,
and waste that round whenever most phones sleep. A step could always count with at most its announced weight. Neither was tried on real processes.

**Test.** `tests/protocol/test_announcements.py` and `tests/model/test_step_model.py`.
