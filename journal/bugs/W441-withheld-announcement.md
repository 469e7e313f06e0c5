# W441: a restart or new settings withheld announcements for two rounds

**Found by** the simulator's step oracle, in a seed with a change of settings and no fault. In the test, steps from one base counted 1.5 to 1.8 times their mean.

**Cause.** A peer that starts with a pending step offers nothing for two rounds, so that a crash loop cannot delay batches. That wait also covered the announcement of its next step, and began again with each change of settings.

**Fix.** The wait covers only the saved steps, and only once in a run. Meanwhile the next step is announced with at least the weight of the saved ones, since it replaces their row in the owner's table.

**Cost.** One more offer after such a restart. Pending steps are published two rounds sooner after a change of settings.

**Test.** `test_a_step_is_announced_while_the_previous_one_waits_for_its_first_offer` in `tests/protocol/test_overlapping_steps.py`.
