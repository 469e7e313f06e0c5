# W20: an optimizer's copy of the weights undid other peers' updates

**Found by.** A language model's trial of public bug reports.

**Symptom.** With float32 master weights, another peer's 5 fell to 0. Optax's schedule-free optimizer undid updates and
rollbacks in the same way.

**Cause.** The trainer loaded estimates into the model only. The next step wrote the copy back, and the difference was
progress.

**Fix.** Copies in a PyTorch optimizer, a pytree or a dict are identified by key or by value, and move with each load. A
copy from before the join or from a checkpoint is set to the weights. For a copy that the trainer cannot reach, `step()`
raises an error when a step undoes the last load, or when Optax's schedule-free state is outside the pytree.

**Test.** `tests/training/test_weight_copies.py` and `test_jax_replacement.py`.

**Rejected.** Resetting the optimizer at each load loses its momentum. Hiding loads from it breaks weight decay and
closures.

**Cost.** A global PyTorch optimizer hook while a trainer is open, one copy of the weights from a load to the next step,
and one or two searches of the heap for each trainer.

**Still wrong.** With an unreachable copy, a load goes unnoticed if it is under `max_step_ratio` times the largest
recent step, if it is undone gradually, or if the loop never calls `step()`. Honest training on uneven data does the
same. `tests/training/test_undetected_faults.py` shows it.
