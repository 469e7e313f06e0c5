"""Finds the layers that initialize themselves from data again, although the swarm has already trained them.

Such a layer, like ActNorm or a k-means codebook, sets a flag in its first forward pass. The flag stays on each peer,
so it is unset after a restart and on each new peer.
"""

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.training.adapters import ModelAdapter
from pushsum.training.roles import TensorRole, is_initialization_flag, split_name


class InitializationFlags:
    """Create it before `estimate` is loaded. `has_trained` means that this peer has saved steps."""

    def __init__(self, adapter: ModelAdapter, estimate: Tensors, *, has_trained: bool) -> None:
        self._adapter = adapter
        roles = adapter.get_roles()
        flag_names = [name for name in adapter.list_flag_names() if roles.get(name) is not TensorRole.PARAMETER]
        self._values = {name: adapter.read_flag(name) for name in flag_names}
        names = {name for name, values in estimate.items() if adapter.get_shape(name) == values.shape}
        names -= self._values.keys()
        self._trained_names = {
            flag_name: [
                name
                for name in _list_layer_names(flag_name, names)
                if has_trained or not np.allclose(adapter.read_tensor(name), estimate[name], rtol=1e-3, atol=1e-3)
            ]
            for flag_name in self._values
        }

    def pop_initialized_names(self, *, is_step: bool) -> set[str]:
        """Return the trained tensors of each layer whose flag has changed since the last call."""
        changed_names = [name for name, value in self._values.items() if self._adapter.read_flag(name) != value]
        # A flag of any other name that changes after the first step is ordinary state.
        self._values = {
            name: value
            for name, value in self._values.items()
            if name not in changed_names and (is_initialization_flag(name) or not is_step)
        }
        return {name for flag_name in changed_names for name in self._trained_names[flag_name]}


def _list_layer_names(flag_name: str, names: set[str]) -> list[str]:
    prefix = split_name(flag_name)[:-1]
    # In Flax, a layer's flag and its parameters are in different collections.
    prefixes = {prefix, *((*prefix[:index], "params", *prefix[index + 1 :]) for index in range(len(prefix) - 1))}
    return [name for name in names if split_name(name)[: len(prefix)] in prefixes]
