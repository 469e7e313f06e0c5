# Replaced weights and optimizer state

## Replaced weights

Progress was every difference between the model and its origin. Lightning's `EMAWeightAveraging` copies old weights into the
module at the end, and the trainer submitted that, which reverted a value that only another peer had trained.

The options were compared by their cases, not timed.

| Option | Verdict |
|---|---|
| A special case for each callback, as `load_best_model_at_end` had | Depends on the order of callbacks, and misses users' own. Deleted. |
| Count only what the optimizer changes | Copies the model in every step, and loses weight clipping and manual updates. |
| Detect progress that opposes the swarm's | With uneven data, honest progress does so too. |
| Mark replacements: between epochs, around evaluation, in `load_state_dict`, or in a block | Chosen. It copies the progress only at those points. |

What should a replacement do to the unsubmitted progress? Keeping it submits the loss spike that a checkpoint was loaded to
undo. Discarding it loses an interval at each validation that swaps in a moving average and back. Clipping each value to
between zero and the trained one submitted half of the return to a checkpoint after a spike. So consecutive replacements count
as one, and only select among this peer's own steps:

| The model after the replacement | Unsaved steps that remain |
|---|---|
| Has the values of a recorded step or `state_dict()` call since the last update | Those up to that step |
| Is along them: a cosine over 0.5, and over a tenth of the way | That fraction |
| Is nearer to their start than to their end, and within 10 times their norm of the start | None |
| Anything else | All |

These numbers are chosen, not measured. A callback's final replacement keeps all progress.

A loop may also train a copy and load it back in every step. Ignoring those loads would ignore all its training, so they count
once two consecutive steps have directly followed one.

An in-place copy has no hook, and needs `replace_weights()`. Recognizing one by its size and its end point dropped honest
training ([L40](bugs/L40-training-taken-for-restore.md)).

## Optimizer state

Momentum from before a rollback moved the new generation in the faulty direction. `TorchTrainer` is not given the optimizer.

| Option | Verdict |
|---|---|
| An `optimizer` argument | Existing programs stay wrong. |
| PyTorch's global step hook | Chosen, although it runs in every step of every optimizer: a copy of the weights must move before the next step. |
| Search the heap | Also used, at the first step and at a reset, for wrappers that run no hook. It misses objects after `gc.freeze()`. |

Zeroing the state is wrong for Rprop's step sizes, so it is deleted, and the optimizer creates it again. The trainer's checkpoint has its generation,
so a switch while the app was off resets the optimizer too.

## Roles by structure

Every floating-point leaf of a pytree was a parameter, except two pairs of names. Adam's second moment was rounded and offset,
went negative, and training ended in NaN. Roles now come from node types, then from key paths. Optimizer state left the schema,
which for Adam was two thirds of the values. A stored schema that has it still opens, with zero updates for it.

Treating every non-negative tensor as a variance was rejected: a running mean starts at zero, and may be negative in the swarm.
