"""Finds the buffers that get their shape or their contents in the first forward pass, which stay on each peer.

A resized buffer does not fit the swarm's schema. A buffer that is filled once, such as a table of positions, is not
progress: each peer would add the table to the average again.
"""

import numpy as np

from pushsum.arrays import Array, Tensors
from pushsum.training.adapters import ModelAdapter
from pushsum.training.roles import TensorRole, infer_roles


class LazyBuffers:
    """`statistics` is the peer's estimate of the averaged tensors that are not parameters."""

    def __init__(self, adapter: ModelAdapter, statistics: Tensors) -> None:
        self._adapter = adapter
        self._shapes = {name: values.shape for name, values in statistics.items()}
        # Until the first step, the buffers whose names do not identify them as running statistics.
        self._initial_values = {
            name: statistics[name] for name, role in infer_roles(statistics).items() if role is TensorRole.PARAMETER
        }
        # A model that has run before the join must not get the placeholder back.
        self._filled_values = {
            name: np.array(adapter.read_tensor(name))
            for name, values in self._initial_values.items()
            if _is_placeholder(values) and not _is_placeholder(adapter.read_tensor(name))
        }

    def record_step(self) -> None:
        """On the first call, keep the values of each buffer that has changed since the join."""
        while self._initial_values:
            name, initial_values = self._initial_values.popitem()
            if not self.is_local(name) and not np.array_equal(self._adapter.read_tensor(name), initial_values):
                self._filled_values[name] = np.array(self._adapter.read_tensor(name))

    def is_local(self, name: str) -> bool:
        """Return whether `name` is a buffer that was resized, or was filled and has not changed again."""
        if name in self._shapes and self._adapter.get_shape(name) != self._shapes[name]:
            return True
        values = self._filled_values.get(name)
        return values is not None and np.array_equal(self._adapter.read_tensor(name), values)


def _is_placeholder(values: Array) -> bool:
    return not values.any() or bool((values == 1).all())
