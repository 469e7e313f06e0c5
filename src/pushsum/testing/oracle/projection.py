"""A linear map from a model to a short vector, so that a history need not hold whole models.

A tensor of at most `size` values is kept exactly. A larger one becomes about `size` sums of its values under fixed
random signs (a count sketch). Every value contributes, sums of models map to sums of vectors, and an L2 norm is
preserved to a relative standard deviation of about `1 / sqrt(2 * size)`. No sum spans two stripes, because each stripe
has its own divisor.
"""

import math
from itertools import accumulate, pairwise

import numpy as np

from pushsum.accounts.layout import split_model
from pushsum.base.arrays import Array, Bounds, Float64Array, Tensors
from pushsum.tensors.schema import TensorSchema


class Projection:
    """Projects models that have the tensor names and sizes of `model`. It is thread-safe."""

    def __init__(self, model: Tensors, size: int) -> None:
        schema = TensorSchema.from_tensors(model)
        self._stripes = split_model(schema)
        self._signs = 2 * np.random.default_rng(0).integers(2, size=schema.size, dtype=np.int8) - 1
        # For each stripe, the number of sums of each tensor's segment in it.
        self._sum_counts = [
            [
                math.ceil((stop - start) * min(size, tensor_size) / tensor_size)
                for (start, stop), tensor_size in zip(pairwise(stripe.bounds), stripe.tensor_sizes, strict=True)
            ]
            for stripe in self._stripes
        ]
        tensor_lengths = np.zeros(len(schema.bounds) - 1, int)
        for stripe, counts in zip(self._stripes, self._sum_counts, strict=True):
            tensor_lengths[stripe.tensor_range] += counts
        # The offsets of the tensors, and those of the stripes, in a projected vector.
        self.bounds: Bounds = (0, *accumulate(tensor_lengths.tolist()))
        self.stripe_bounds: Bounds = (0, *accumulate(map(sum, self._sum_counts)))

    def project_tensors(self, tensors: Tensors) -> Float64Array:
        values = np.concatenate([tensors[name].ravel() for name in sorted(tensors)])
        return np.concatenate([self.project_stripe(each.index, each.select(values)) for each in self._stripes])

    def project_stripe(self, stripe_index: int, values: Array) -> Float64Array:
        """Return the stripe's part of a projected vector. Empty `values` stand for zeros."""
        stripe, counts = self._stripes[stripe_index], self._sum_counts[stripe_index]
        if not len(values):
            return np.zeros(sum(counts))
        signed, parts = values * stripe.select(self._signs), []
        for (start, stop), count in zip(pairwise(stripe.bounds), counts, strict=True):
            rows_stop = stop - (stop - start) % count
            sums = signed[start:rows_stop].reshape(-1, count).sum(axis=0, dtype=np.float64)
            sums[: stop - rows_stop] += signed[rows_stop:stop]
            parts.append(sums)
        return np.concatenate(parts)


def compute_norms(vector: Float64Array, bounds: Bounds) -> Float64Array:
    """Return the L2 norm of the whole projected model, followed by that of each tensor."""
    squares = np.add.reduceat(vector * vector, bounds[:-1])
    return np.asarray(np.sqrt(np.concatenate([[squares.sum()], squares])))
