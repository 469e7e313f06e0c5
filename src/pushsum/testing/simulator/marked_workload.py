"""A workload whose model has markers, from which the true coefficient of a join or update in an estimate can be read.

A contribution is 1 at its own marker in each stripe, and 0 at all others. Tensors of markers are small enough to be
nearly exact. The other tensors hold random data.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe
from pushsum.testing.workloads import Workload

_MARKER_TENSOR_SIZE = 64
_MARKER_INFIX = "_markers"


class MarkedWorkload(Workload):
    """Every peer has its own model. Values depend on the seed and on the order of the calls.

    The tensors of `sizes`, whose names must sort between "b" and "z", lie between the markers of the first two of
    `stripe_count` stripes. Tensors of the same sizes separate the later ones. `Markers.stamp` sets the markers.
    """

    def __init__(
        self,
        sizes: Mapping[str, int],
        dtype: str,
        max_weight_ratio: float,
        seed: int,
        *,
        stripe_count: int = 2,
        marker_count: int = 256,
    ) -> None:
        self._sizes = dict(sizes)
        for stripe_index in range(stripe_count):
            prefix = f"z{stripe_index}" if stripe_index else "a"
            for index in range(-(-marker_count // _MARKER_TENSOR_SIZE)):
                self._sizes[f"{prefix}{_MARKER_INFIX}{index:03}"] = _MARKER_TENSOR_SIZE
            if 0 < stripe_index < stripe_count - 1:
                self._sizes |= {f"{prefix}_tensor_{name}": size for name, size in sizes.items()}
        super().__init__(1, sum(self._sizes.values()), seed)
        self._dtype, self._max_weight_ratio = dtype, max_weight_ratio
        self._rng = np.random.default_rng(seed)

    def get_model(self, peer_index: int) -> Tensors:
        return self._draw_tensors(self._dtype)

    def get_weight(self, peer_index: int) -> float:
        return float(self._max_weight_ratio ** self._rng.uniform(-0.5, 0.5))

    def create_update(self, peer_index: int, update_index: int = 0) -> Tensors:
        """Return a dense or a sparse update."""
        tensors = self._draw_tensors(self._rng.choice(("float32", "float64")))
        if self._rng.random() < 0.2:
            for values in tensors.values():
                values[self._rng.integers(len(values)) :] = 0
        return tensors

    def _draw_tensors(self, dtype: str) -> Tensors:
        scale = self._rng.choice((1.0, 1.0, 1e-3, 30.0))
        return {
            name: (np.zeros(size) if _MARKER_INFIX in name else scale * self._rng.standard_normal(size)).astype(dtype)
            for name, size in self._sizes.items()
        }


class Markers:
    """The markers of a schema. `count` is 0 unless each stripe has some."""

    def __init__(self, schema: TensorSchema, stripes: Sequence[Stripe]) -> None:
        self._is_marker = np.repeat(
            [_MARKER_INFIX in spec.name for spec in schema.specs], [spec.size for spec in schema.specs]
        )
        self._stripes = stripes
        # For each stripe, relative to its start.
        self.indexes = [np.flatnonzero(stripe.select(self._is_marker)) for stripe in stripes]
        self.count = min(map(len, self.indexes))
        self.used_count = 0

    @property
    def free_count(self) -> int:
        return self.count - self.used_count

    def clear(self, values: Array) -> Array:
        """Return the flat `values` with all markers at 0."""
        return np.where(self._is_marker, 0, values).astype(values.dtype) if self.count else values

    def stamp(self, values: Array) -> Array:
        """Return the flat `values` with a new marker in place of those they have, if the schema has markers."""
        if not self.count:
            return values
        if not self.free_count:
            raise ValueError(f"all {self.count} markers are in use; raise the workload's marker_count")
        stamped = self.clear(values)
        for stripe, indexes in zip(self._stripes, self.indexes, strict=True):
            stripe.select(stamped)[indexes[self.used_count]] = 1
        self.used_count += 1
        return stamped

    def find_index(self, values: Array) -> int:
        """Return the marker of `values`, which `stamp` has returned."""
        (marker_index,) = np.flatnonzero(self._stripes[0].select(values)[self.indexes[0]])
        return int(marker_index)
