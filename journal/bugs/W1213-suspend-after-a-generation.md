# W1213: `Trainer.suspend` returned True although a generation had replaced its progress

**Found by.** An independent tester (a language model), on real processes. 0.5 has it too.

**Symptom.** A generation arrived between the last `step()` and `suspend`. The trainer discarded its progress, counted nothing, and returned True.

**Cause.** `suspend` learns of dropped progress from `stale_updates`. That counted an interval that the peer refused for its generation, and a job's round, but not an interval that the trainer itself found replaced.

**Fix.** It counts that interval too, also for another initial model. The same run now returns False.

**Test.** `test_suspend_returns_false_if_a_generation_has_replaced_the_progress` in `tests/training/test_generations.py`.
