"""Arithmetic on flat float64 vectors.

The log is replayed through these functions, so they use only element-wise IEEE operations and are bit-exact on
every machine. They work in cache-sized chunks and allocate no temporary of the vector's size.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import DTypeLike

from pushsum.base.arrays import Array, Bounds, Float32Array, Float64Array

_CHUNK_SIZE = 32_768
FLOAT32_MAX = float(np.finfo(np.float32).max)


def iterate_chunks(size: int) -> Iterator[tuple[slice, Float64Array]]:
    """Yield each chunk's range with a scratch buffer of its length."""
    scratch = np.empty(min(size, _CHUNK_SIZE))
    for start in range(0, size, _CHUNK_SIZE):
        yield slice(start, start + _CHUNK_SIZE), scratch[: size - start]


def add_scaled(target: Float64Array, values: Array, scale: float) -> None:
    """target += scale * values"""
    if scale == 1:
        target += values
    elif scale == -1:
        target -= values
    else:
        for chunk, scratch in iterate_chunks(len(target)):
            scratch[:] = values[chunk]
            scratch *= scale
            target[chunk] += scratch


def scale_and_add(
    values: Array, operation: np.ufunc, operand: float, addend: Array, dtype: DTypeLike = np.float64
) -> Array:
    """Return `operation(values, operand) + addend`, computed in float64, as a new array of an estimate's `dtype`.

    An empty `addend` is omitted.
    """
    result = np.empty(len(values), dtype)
    # A ufunc that converts its own inputs takes twice as long as these copies.
    for chunk, scratch in iterate_chunks(len(values)):
        scratch[:] = values[chunk]
        operation(scratch, operand, out=scratch)
        if len(addend):
            scratch += addend[chunk].astype(np.float64, copy=False)
        result[chunk] = round_to_float32(scratch) if result.itemsize == 4 else scratch
    return result


def round_to_float32(values: Array) -> Float32Array:
    """Round to float32, saturating instead of overflowing."""
    with np.errstate(over="ignore"):
        result = values.astype(np.float32)
    # Checking is faster than clipping.
    return result.clip(-FLOAT32_MAX, FLOAT32_MAX) if np.isinf(result).any() else result


def convert_to_estimate(values: Array, size: int, dtype: DTypeLike) -> Array:
    """Return `values` in an estimate's `dtype`. An empty array stands for `size` zeros."""
    if not len(values):
        return np.zeros(size, dtype)
    return round_to_float32(values) if np.dtype(dtype).itemsize == 4 else values.astype(dtype)


def compute_rms(values: Array, bounds: Bounds) -> Float64Array:
    """Return each segment's root mean square. It is not bit-exact across machines, so no replayed record may use it."""
    segments = (values[start:end] for start, end in pairwise(bounds))
    return np.sqrt([np.einsum("i,i", segment, segment, dtype=np.float64) / len(segment) for segment in segments])


def compute_max_magnitude(values: Array) -> float:
    """Return the largest absolute value, or NaN if any value is NaN."""
    return max(float(values.max()), -float(values.min()))
