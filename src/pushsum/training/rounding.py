"""Rounding a tensor to small multiples of a power of two, which the peer's log stores in a few bits each."""

import math

import numpy as np

from pushsum.base.arrays import Array, Tensors

# The largest step, over the tensor's RMS. An update's remainder is part of the next update, and a checkpoint's is lost
# in a crash.
UPDATE_STEP_RATIO = 1 / 2
CHECKPOINT_STEP_RATIO = 1 / 32
_MAX_EXACT_SIZE = 256
# The step and its inverse must be normal float32 numbers.
_MIN_STEP, _MAX_STEP = 2.0**-100, 2.0**100


def _compute_norm(values: Array) -> float:
    vector = values.ravel()
    return math.sqrt(np.einsum("i,i", vector, vector, dtype=np.float64))


def compute_total_norm(tensors: Tensors) -> float:
    return math.hypot(*map(_compute_norm, tensors.values()))


def round_tensor(values: Array, step_ratio: float) -> Array:
    """Return `values` rounded to a step of at most `step_ratio` times their RMS. A small tensor is not rounded."""
    if values.size <= _MAX_EXACT_SIZE:
        return values
    max_step = step_ratio * _compute_norm(values) / math.sqrt(values.size)
    if not _MIN_STEP <= max_step <= _MAX_STEP:
        return values
    step = math.ldexp(0.5, math.frexp(max_step)[1])
    rounded: Array = values * (1 / step)
    np.rint(rounded, out=rounded)
    rounded *= step
    return rounded
