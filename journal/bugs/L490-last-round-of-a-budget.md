# L490: a job that spent its budget lost its last round, and skipped those examples

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** In six nights of 10 phones, 16 accepted rounds were in no model, while `user_state` had passed their examples. Each such job, and the next one, returned `is_published=False`.

**Cause.** A peer is throttled while its next round trains, so the budget nearly always refuses that round. The job saved it as deferred progress, for the next job. That one starts at the end of the budget, when the progress is stale.

**Fix.** A round that the budget refuses is undone like an interrupted one, with its `user_state`. It counts only in `round_count`.

**Test.** `test_a_round_that_the_budget_refuses_is_undone_and_its_examples_are_repeated`. The record of `tests/training/test_job_sequences.py` now expects that outcome, and also checks `is_published` for such a job.

**Cost.** A job whose next budget starts within K rounds trains that round again.
