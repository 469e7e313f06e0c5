"""Finds the layers that initialize themselves from data again, although the swarm has already trained them.

Such a layer, like ActNorm or a k-means codebook, sets a flag in its first forward pass. The flag stays on each peer,
so it is unset after a restart and on each new peer. Only a tensor that changes together with the flag, at a time
when the loop does not train, is restored.
"""

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.tensors.variance_names import split_name
from pushsum.training.adapters import ModelAdapter
from pushsum.training.lazy_buffers import LazyBuffers
from pushsum.training.roles import TensorRole, is_initialization_flag


class InitializationFlags:
    """Create it before `estimate` is loaded. `has_trained` means that this peer has saved steps."""

    def __init__(
        self, adapter: ModelAdapter, estimate: Tensors, lazy_buffers: LazyBuffers, *, has_trained: bool
    ) -> None:
        self._adapter = adapter
        self._lazy_buffers = lazy_buffers
        roles = adapter.get_roles()
        flag_names = [name for name in adapter.list_flag_names() if roles.get(name) is not TensorRole.PARAMETER]
        names = {name for name, values in estimate.items() if adapter.get_shape(name) == values.shape} - {*flag_names}
        trained_names = {
            flag_name: [
                name
                for name in names
                if _is_in_layer(name, roles[name], flag_name)
                if has_trained or not np.allclose(adapter.read_tensor(name), estimate[name], rtol=1e-3, atol=1e-3)
            ]
            for flag_name in flag_names
        }
        # The trained tensors of each flag that is still watched.
        self.trained_names = {flag_name: each for flag_name, each in trained_names.items() if each}
        # The flags at the join, and their tensors at the last `record_values`.
        self._flag_values = {name: adapter.read_flag(name) for name in self.trained_names}
        self._tensor_values: Tensors = {}
        # The values that initialized tensors had before.
        self._overwritten_values: Tensors = {}

    def record_values(self) -> None:
        """Call after each change of the model that is not an initialization."""
        for name in self._list_changed_flags():
            del self.trained_names[name]
        names = {name for each in self.trained_names.values() for name in each}
        self._tensor_values = {name: np.array(self._adapter.read_tensor(name)) for name in names}

    def record_step(self) -> None:
        """After the first step, only an unset flag with a name such as `initialized` differs from ordinary state."""
        self.trained_names = {
            name: each
            for name, each in self.trained_names.items()
            if is_initialization_flag(name) and not self._flag_values[name]
        }
        self.record_values()

    def detect_initialization(self) -> None:
        """Find the tensors that have changed together with their flag since `record_values`."""
        for flag_name in self._list_changed_flags():
            for name in self.trained_names.pop(flag_name):
                previous, current = self._tensor_values[name], self._adapter.read_tensor(name)
                is_overwritten = previous.shape == current.shape and not np.array_equal(previous, current)
                if is_overwritten and not self._lazy_buffers.is_unfilled(name):
                    self._overwritten_values.setdefault(name, previous)

    def restore_tensors(self) -> set[str]:
        """Restore the tensors that `detect_initialization` has found, and return their names."""
        if names := set(self._overwritten_values):
            self._adapter.prepare_replacement()
            for name, values in self._overwritten_values.items():
                self._adapter.write_tensor(name, values)
            self._adapter.finish_replacement()
            self._overwritten_values = {}
        return names

    def _list_changed_flags(self) -> list[str]:
        return [name for name in self.trained_names if self._adapter.read_flag(name) != self._flag_values[name]]


def _is_in_layer(name: str, role: TensorRole, flag_name: str) -> bool:
    """Parameters of sublayers count too. Their statistics do not, since every forward pass changes them."""
    path, layer_path = split_name(name)[:-1], split_name(flag_name)[:-1]
    return (path[: len(layer_path)] if role is TensorRole.PARAMETER else path) == layer_path
