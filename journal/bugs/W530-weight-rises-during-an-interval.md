# W530: a weight that rises during an overlapping interval counts whole

**Found by.** An independent tester (a language model), on real processes, while it checked [W440](W440-heavier-next-step.md). 0.5 has it too, and needs no overlap for it.

**Symptom.** Two trainers of weights 400 and 100 began from one base. The second assigned `weight = 1600` three rounds after the first had submitted its step. Each step counted 0.8, so they moved the model by 1.6 times their mean.
Five trainers that assigned a random weight just before each `step()` reached 1.25 to 1.46 times. If they assigned it just after `step()`, no base exceeded 1.

**Cause.** The assignment is an announcement, and `Activity.find_bases` chooses among a step's announcements by the round of its base.
If the interval began with an unpublished step, the trainer adds `blocked_round_count` to that round, so that the wait does not make its progress stale. The peer then takes the assignment for the start of the step.

**Fix.** The trainer passes the real round of its base. It falls back to the later round only if the real one is over K rounds old, when the announcement has lapsed anyway.
The peer also keeps the round of an announcement that repeats the previous base, since an assignment after a block of that round was taken for the start too.

**Rejected.** A peer that takes every change of weight for a part of the same step would give an old base to a caller that really starts again.

**Test.** `tests/training/test_rising_weight.py`.
