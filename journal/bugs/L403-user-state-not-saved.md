# L403: a job returned a `user_state` that it had not saved

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** With `max_round_count=1`, a phone repeated one harmful batch in every job.

**Cause.** The state was saved only with a step, and a rejected, stale or diverged round has none.

**Fix.** Each such round saves a checkpoint at once. The result has the state that the job reads back from its peer.

**Test.** `tests/training/test_job_sequences.py`, and `test_a_diverged_round_is_undone_and_reported_and_its_examples_are_not_repeated`.

**Cost.** One sync for each dropped round.
