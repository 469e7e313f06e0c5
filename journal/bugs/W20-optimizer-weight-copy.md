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

**Other optimizers.** A later check by a language model found more cases.

| Case | Fix |
|---|---|
| A compiled `optimizer.step` ran no hook | The hook breaks the graph, for the module's own optimizers only. PyTorch then refuses `fullgraph=True`. |
| COCOB's `init_particles`, AccSGD's `momentum_buffer` | They count as copies. |
| TRAC's origin is in a nested dict, and the weights leave it | Nested state is listed after the first step, and a copy stays one. |
| FTRL computes the weights from sums of gradients | It is refused. |
| A reset deleted state that only the constructor creates, and the next step raised an error | Such entries return to their first values. State that was loaded from a checkpoint before the first step is still deleted. |

Which state is a copy is still inferred from keys and values. Probing an optimizer would need a second instance of it, and
judging its steps refused honest training (H50).

A trial of each Optax optimizer that takes only a learning rate, and of two wrappers, found four more. Outside the pytree, COCOB, MADGRAD and SAM
undid a load of 0.5, and Mechanic magnified it to 424. They are now refused like schedule-free state. Inside it, SAM's `cache` could get a load twice.
A schedule-free `train()` after a swap in evaluation mode moved the iterate; it now stays.

**Why an unreachable copy has no fix.** A loop that writes `master` to the model and a solver that converges to the local optimum `master`
give the trainer the same values in the same calls. The second must be submitted, so no rule can withhold the first.

**The correct loop.** `tests/training/test_ambiguous_loops.py` has the correct counterpart, and passes.

A tester (a language model) checked that both loops have the same calls and values, and found no gap.
