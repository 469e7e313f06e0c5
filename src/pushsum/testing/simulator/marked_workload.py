"""A workload in which updates have a coordinate of their own, so that their coefficient in any estimate can be read."""

from collections.abc import Mapping

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.workloads import Workload

# They sort first and last, and so lie on different stripes. Tensors of this size are never rounded.
_MARKER_NAMES, _MARKER_SIZE = ("a_markers", "z_markers"), 64


class MarkedWorkload(Workload):
    """Every peer has its own model. Values depend on the seed and on the order of the calls."""

    def __init__(self, sizes: Mapping[str, int], dtype: str, max_weight_ratio: float, seed: int) -> None:
        super().__init__(1, sum(sizes.values()) + len(_MARKER_NAMES) * _MARKER_SIZE, seed)
        self._sizes, self._dtype, self._max_weight_ratio = sizes, dtype, max_weight_ratio
        self._rng = np.random.default_rng(seed)
        self._free_markers = [(name, index) for index in range(_MARKER_SIZE) for name in _MARKER_NAMES]

    def get_model(self, peer_index: int) -> Tensors:
        return self._draw_tensors(self._dtype)

    def get_weight(self, peer_index: int) -> float:
        return float(self._max_weight_ratio ** self._rng.uniform(-0.5, 0.5))

    def create_update(self, peer_index: int, update_index: int = 0) -> Tensors:
        """Return a dense or sparse update that adds 1 to the next marker, for as long as there is one."""
        tensors = self._draw_tensors(self._rng.choice(("float32", "float64")))
        if self._rng.random() < 0.2:
            for values in tensors.values():
                values[self._rng.integers(len(values)) :] = 0
        if self._free_markers:
            name, index = self._free_markers.pop(0)
            tensors[name][index] = 1
        return tensors

    def _draw_tensors(self, dtype: str) -> Tensors:
        scale = self._rng.choice((1.0, 1.0, 1e-3, 30.0))
        tensors = {name: (scale * self._rng.standard_normal(size)).astype(dtype) for name, size in self._sizes.items()}
        return tensors | {name: np.zeros(_MARKER_SIZE, dtype) for name in _MARKER_NAMES}


class RoundedMarkedWorkload(MarkedWorkload):
    """Each tensor of markers continues with the values of a tensor in `sizes`, and is rounded and masked with them."""

    def _draw_tensors(self, dtype: str) -> Tensors:
        tensors = super()._draw_tensors(dtype)
        values = tensors[next(iter(self._sizes))]
        return tensors | {name: np.append(tensors[name], values) for name in _MARKER_NAMES}


def find_marker_indexes(schema: TensorSchema) -> Array:
    masks = [np.arange(spec.size) < _MARKER_SIZE * (spec.name in _MARKER_NAMES) for spec in schema.specs]
    return np.flatnonzero(np.concatenate(masks))
