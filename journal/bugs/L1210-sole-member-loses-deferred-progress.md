# L1210: with `hold`, a sole member's deferred progress was not saved

**Found by.** An independent tester (a language model), with a real peer. 0.5 has it too.

**Symptom.** The first phone of a swarm with `small_batch_policy=hold` trained 5 intervals, and `synchronize()` returned True. After a restart, `step_count` had all five, but only the first was on disk.
Later runs saved nothing but `step_count` and `user_state`.

**Cause.** The trainer kept no deferral for a sole member, whose steps normally enter its estimate at once. With `hold` they do not, so it saved a checkpoint, which has progress only with a deferral.

**Fix.** A sole member defers like any other while its peer takes no step. If it is still alone when it submits, that progress counts whole, as before. The same run now resumes with the other four intervals.

**Test.** `test_a_sole_member_saves_the_progress_behind_a_held_step` in `tests/training/test_interrupted_intervals.py`.
