"""Resets the optimizers of a PyTorch module."""

import gc

import torch


def reset_optimizers(module: torch.nn.Module) -> None:
    """Reset the state that any optimizer in this process holds for a parameter of `module`.

    A module has no reference to its optimizers, so they are found among the garbage collector's objects. That is slow
    but rare, whereas PyTorch's global step hook would run in every step of every optimizer in the process.
    """
    parameters = set(module.parameters())
    # Not `isinstance`, which reads `__class__` and so resolves proxies and lazy objects.
    for optimizer in [each for each in gc.get_objects() if issubclass(type(each), torch.optim.Optimizer)]:
        # A wrapper, such as that of Accelerate, has no state of its own.
        state = vars(optimizer).get("state", {})
        for parameter in parameters.intersection(state):
            if isinstance(optimizer, torch.optim.Adagrad) and state[parameter]:
                # It creates its state in the constructor. The others do so in the first step without one.
                state[parameter]["step"].zero_()
                state[parameter]["sum"].fill_(optimizer.defaults["initial_accumulator_value"])
            else:
                del state[parameter]
