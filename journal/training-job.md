# Training job

**Problem.** `step()` loads estimates into a loop that it does not control, and guesses what each change meant (W11, W18, W20, W25, W201, W236, W238).

**Choice.** `run_training_job` owns the loop, and loads only between rounds. It shares `TrainerCore` with `step()`. Only the application's
loss judges a round; the default of 10% is not tuned. Without `evaluate`, a checkpoint that a round restores is submitted.

**Rejected, without measurements.** Evaluating after `transform_update`, since clipping would hide a restore. Saving a step of zero at the
end, which dilutes other peers' steps. Letting a lone peer sum rounds into one update, which breaks a clipping bound.

**Wrong guess.** A test waited for a current estimate on a seed whose phones had all suspended, and timed out.

**Failed.** An optional `weight`. Three peers joined with 1, announced their counts and waited a round. Their first steps still added up, to 5.99
instead of the mean of 2.33 (W216). With `weight` they give the mean, so it is required.

**Overhead.** One run of `benchmarks/training_job.py` on a busy machine: 10 to 13 ms a round for 1,000 parameters, and 132 to 169 ms for 5M.

## One step for each round

**Problem.** The job first saved as `step()` does: while a step was unpublished, later rounds were deferred and averaged. Five bugs came from that (L400, W401, W402, L403, W404).

**Choice.** A round is saved as one step or undone, and the job starts none while two steps are unpublished. The result is derived from those outcomes.

| Option | Why not |
|---|---|
| No round until the last step is published | Training and publishing would no longer overlap. A round of 8 s and a publication of 10 s would make 0.55 steps a round. |
| Train on offline, and queue a step for each round | The queue counts as its sum, from a base that the swarm has left, and takes a step's bytes of disk for each round. |
| Save a round at once, without the wait for the previous step | The log would usually have two steps, so that none could be lent, and stripes would offer different ones. |

These were reasoned, not measured. A job without a budget used to reach `max_round_count` offline. It now needs another end, so it returns `blocked` unless it has a deadline.
