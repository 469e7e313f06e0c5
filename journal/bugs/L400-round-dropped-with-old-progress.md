# L400: a job's fresh round was dropped or scaled with an earlier job's progress

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A connected job trained a round, returned `is_published=True`, and the round was in no model. After a gap of over K rounds it was refused as stale. After a shorter one it was submitted as zeros.

**Cause.** A job used the deferral of `step()`. The new round was added to the deferred progress of the earlier job, and inherited its base, its interval count and the norm of its unpublished step.

**Fix.** A job no longer defers: [each round is one step](../training-job.md). Deferred progress that it finds becomes a step of its own before the first round.
`step()` had the first form too. It now discards stale deferred progress as soon as the estimate is current, and not only when it could submit it.

**Wrong guess.** Discarding it at the join. A phone that restarts offline then loses its local model's progress for nothing, since all that it trains is stale as well.

**Test.** `tests/training/test_job_sequences.py`, and `test_an_earlier_runs_stale_progress_takes_no_new_training_with_it`.

**Cost.** A job that cannot publish trains two rounds and waits. Before, it trained on, and all those rounds counted as at most one.
