# W20: an optimizer's copy of the weights undid other peers' updates

**Found by.** A language model's trial of public bug reports.

**Symptom.** With float32 master weights, another peer's 5 fell to 0. Optax's schedule-free optimizer undid updates and
rollbacks in the same way.

**Cause.** The trainer loaded estimates into the model only. The next step wrote the copy back, and the difference was
progress.

**Fix.** Copies in a PyTorch optimizer, a pytree or a dict are identified by key or by value, and move with each load. A
copy from before the join or from a checkpoint is set to the weights. `step()` raises an error when Optax's
schedule-free state is outside the pytree.

**Test.** `tests/training/test_weight_copies.py` and `test_jax_replacement.py`.

**Rejected.** Resetting the optimizer at each load loses its momentum. Hiding loads from it breaks weight decay and
closures.

**Cost.** A global PyTorch optimizer hook while a trainer is open, one copy of the weights from a load to the next step,
and one or two searches of the heap for each trainer.

**Still wrong.** An unreachable copy undoes loads. Refusing a step that undoes a load also refused honest training on
uneven data ([H50](H50-training-refused-as-overwrite.md)). `tests/training/test_undetected_faults.py` shows it.

A later check found that COCOB's `init_particles` did not move, which is fixed. Still open: a compiled `optimizer.step` runs no
hook, and AccSGD keeps a copy under the name `momentum_buffer`.
