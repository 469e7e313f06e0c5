"""A linear map from a model to a short vector, so that a history need not hold whole models.

A tensor of at most `size` values is kept exactly. A larger one becomes `size` sums of its values under fixed random
signs (a count sketch). Every value contributes, sums of models map to sums of vectors, and an L2 norm is preserved
to a relative standard deviation of about `1 / sqrt(2 * size)`.
"""

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array, Tensors


class Projection:
    """Projects models that have the tensor names and sizes of `model`. It is thread-safe."""

    def __init__(self, model: Tensors, size: int) -> None:
        rng = np.random.default_rng(0)
        self._size = size
        self._signs = {
            name: 2 * rng.integers(2, size=model[name].size, dtype=np.int8) - 1
            for name in sorted(model)
            if model[name].size
        }
        lengths = [min(len(signs), size) for signs in self._signs.values()]
        self.bounds: Bounds = (0, *np.cumsum(lengths).tolist())

    def project_tensors(self, tensors: Tensors) -> Float64Array:
        parts = []
        for name, signs in self._signs.items():
            values = tensors[name].ravel() * signs
            row_count, remainder = divmod(len(values), self._size)
            sums = values[: row_count * self._size].reshape(row_count, self._size).sum(axis=0, dtype=np.float64)
            sums[:remainder] += values[row_count * self._size :]
            parts.append(sums[: len(values)])
        return np.concatenate(parts)


def compute_norms(vector: Float64Array, bounds: Bounds) -> Float64Array:
    """Return the L2 norm of the whole projected model, followed by that of each tensor."""
    squares = np.add.reduceat(vector * vector, bounds[:-1])
    return np.asarray(np.sqrt(np.concatenate([[squares.sum()], squares])))
