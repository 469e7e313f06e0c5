"""The Stability check: a settled swarm keeps its average, whichever peers stop.

In each tensor, every current estimate must satisfy

    |estimate - reference| <= TARGET_ERROR * |reference| + MAX_CODING_GAIN * sum(|update|)

where the sum is over the updates saved since the swarm settled. No term depends on what the connected peers hold.
"""

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.tensors.schema import TensorSchema

TARGET_ERROR = 1e-3
# docs/guarantees.md: a masked update reads up to this multiple of its size while updates stream.
MAX_CODING_GAIN = 1.2


def compute_tensor_norms(schema: TensorSchema, values: Array) -> Float64Array:
    norms: Float64Array = np.sqrt(np.add.reduceat(np.square(values, dtype=np.float64), schema.bounds[:-1]))
    return norms


class StabilityBound:
    """The estimates that are allowed once a swarm has settled at `reference`, whose values are known to `precision`."""

    def __init__(self, schema: TensorSchema, reference: Float64Array, precision: float) -> None:
        self._schema, self._reference = schema, reference
        self._limits = compute_tensor_norms(schema, np.hypot(TARGET_ERROR * reference, precision + 1e-100))

    def add_update(self, delta: Array) -> None:
        self._limits += MAX_CODING_GAIN * compute_tensor_norms(self._schema, delta)

    def measure_ratio(self, estimate: Array) -> float:
        """Return the distance of `estimate` from the reference as a multiple of its limit, in the worst tensor."""
        return float((compute_tensor_norms(self._schema, estimate - self._reference) / self._limits).max())
