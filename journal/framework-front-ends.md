# JAX, transformers and Lightning

## Problem

The trainer takes every change to the model for progress, and writes the swarm's progress in place. JAX arrays are
immutable, and both training frameworks load checkpoints into the model on their own.

## JAX

| Option | Result |
|---|---|
| `params = trainer.step(params)` | A loop that drops the result undoes all mixing, and nothing can detect it. |
| Flatten to a dict for the NumPy trainer | Copies the model to the host in every step, and ties leaves that start as one object. |
| **A `params` property** | Chosen. A step with no assignment, and an assignment that ignores a write, both raise. |

A new leaf is committed to its devices only if the old one was, so `jax.jit` sees the same kind of argument. Flax 0.12
(Linen and NNX) and Equinox 0.13 trees were joined in one trial; the tests use plain pytrees.

## Callbacks

| Hook | Result |
|---|---|
| Join in Lightning's `on_fit_start` | Some strategies restore the checkpoint after it. The older weights would be submitted as a step. |
| **Join in `on_train_start` and `on_train_begin`** | Chosen. Both follow the restore. |
| Always synchronize in transformers' `on_train_end` | With `load_best_model_at_end`, the model has gone back by then: from step 7 to step 2 in the test. That mode synchronizes after each epoch instead. |

Several ranks behind one peer would need a broadcast after each of the peer's writes, which happen at times that only one
rank knows. That is not built, so the callbacks refuse such a run.

transformers 4.46.3 took steps of twice the expected size under gradient accumulation in the tests, and Lightning 2.4.0
ended half a step short after resuming within an epoch. The lowest supported versions are 4.57.1 and 2.6.
