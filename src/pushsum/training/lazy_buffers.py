"""Finds the buffers that get their contents in the first forward pass, which stay on each peer.

Filling a buffer once, as with a table of positions, is not progress: each peer would add it to the average again.
"""

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.training.adapters import ModelAdapter
from pushsum.training.roles import TensorRole, infer_roles


class LazyBuffers:
    """`statistics` is the peer's estimate of the averaged tensors that are not parameters."""

    def __init__(self, adapter: ModelAdapter, statistics: Tensors) -> None:
        self._adapter = adapter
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
            if not np.array_equal(self._adapter.read_tensor(name), initial_values):
                self._filled_values[name] = np.array(self._adapter.read_tensor(name))

    def is_unfilled(self, name: str) -> bool:
        """Return whether, before the first step, the estimate has only a placeholder for the buffer `name`."""
        return name in self._initial_values and _is_placeholder(self._initial_values[name])

    def is_filled(self, name: str) -> bool:
        """Return whether `name` is a buffer that was filled and has not changed again."""
        values = self._filled_values.get(name)
        return values is not None and np.array_equal(self._adapter.read_tensor(name), values)


def _is_placeholder(values: Array) -> bool:
    return not values.any() or bool((values == 1).all())
