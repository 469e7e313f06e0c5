# Joining any PyTorch module

## Problem

Version 0.1 took each state dict key for the attribute path of a dense tensor. Wrappers changed the names, so a compiled
module could not join a plain one. TorchScript, quantized layers, extra state and sparse buffers raised internal errors.

## Names

| Option | Result |
|---|---|
| Strip `module.` and `_orig_mod.` from the keys | Renames a user's own submodule called `module`. |
| Unwrap the outermost module | Misses a compiled or checkpointed layer. |
| **Follow each key through the module tree, and drop a component where its owner is a known wrapper** | Chosen. |

A swarm that version 0.1 started with wrapped modules has the prefixes in its schema. `join` therefore tries the prefixed
names when the plain ones are refused. Renaming on disk would split the swarm while only some peers have upgraded.

A trainable parameter that `state_dict()` omits is refused. Sharing it could publish a layer that was hidden on purpose,
and skipping it would leave it unmixed with no sign.

## Side effects

`tests/training/test_side_effects.py` found these in version 0.1.

| Side effect | Fix |
|---|---|
| `Tensor.numpy()` permanently marks the storage as not resizable. | Convert a DLPack alias. |
| `Tensor.copy_` starts the OpenMP pool, and a child that is forked later deadlocks in its first parallel kernel. | Read and write CPU tensors through NumPy, and increment the version counter for autograd. float8 and quantized tensors still use PyTorch kernels. |
| A forked child that uses the trainer waits for ever for the peer's thread. | The trainer belongs to one process. |
| Replacing a read-only array unties it. | Replace it under all its names. |

## Loading the estimate

A method that returns a state dict lost to `load_mixed_estimate(module)`. Loading that dict into the module in training
would look like a training step back to an older model, and the next update would submit it. The method keeps the
progress as it was, and also maps names between differently wrapped modules.
