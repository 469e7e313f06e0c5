# W1120: a step was accepted after its announcement had expired (fixed)

**Found by.** A tester (a language model) suspected the second case from the code. Both repeat on real processes.

| Trigger | Two steps from one base moved the model by | Cause |
|---|---|---|
| A step takes just over K rounds | 1.5 times their mean | The announcement ends after K periods, but a base's age is counted in whole rounds. For up to a round, the step was accepted, and taken for one from the newest base. |
| An announcement expires, another step from its base is published, and `configure` then raises K | 2 times | The fix of [W930](W930-settings-outlast-announcements.md) renewed the announcement, although the first block from its base had not counted it. |

**Fix.** A step whose `base` is no newer than an expired announcement raises `StaleUpdateError`. That base is at least K periods old.
New settings extend only an announcement that has not expired, and the extension is saved, since a restart could otherwise not tell the two apart.

**Cost.** One record when settings extend an open announcement. A higher K does not save a step that had already outlasted the lower one.

**Limit.** The peer knows only its own announcements. If it renews one while it is cut off for K rounds, the owner has still dropped it, as in [W321](W321-trainers-leave-the-divisor.md).

**Test.** The last three in `tests/protocol/test_announcements.py`.
