# L304: a lower weight limit dropped steps within it

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After a renewal with `--max-weight 10`, a pending step of weight 1 was dropped, because a later one had the weight 100.

**Cause.** The log could drop only its oldest step, and did so until none exceeded the limit.

**Fix.** The record of a drop names its step.

**Test.** `test_a_lower_weight_limit_drops_only_the_steps_above_it` in `tests/protocol/test_step_log.py`.
