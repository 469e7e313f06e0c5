"""The L2 norm of a set of tensors."""

import math

import numpy as np

from pushsum.base.arrays import Array, Tensors


def _compute_norm(values: Array) -> float:
    vector = values.ravel()
    return math.sqrt(np.einsum("i,i", vector, vector, dtype=np.float64))


def compute_total_norm(tensors: Tensors) -> float:
    return math.hypot(*map(_compute_norm, tensors.values()))
