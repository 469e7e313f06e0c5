"""A fixed randomized Hadamard rotation, which gives all values of a sparse or heavy-tailed segment a similar magnitude.

Each rotated value combines up to 4,096 values at equal distances across the segment. `invert_rotation` is bit-exact
on every machine for integers of up to 40 bits, since their sums are exact in any order.
"""

import math
from functools import cache, lru_cache

import numpy as np
from numpy.typing import DTypeLike

from pushsum.base.arrays import Array, Float64Array
from pushsum.codec.random_bits import generate_random_words

_MAX_ORDER = 4096
# Float32 holds every sum of `_MAX_ORDER` integers of up to this magnitude.
MAX_FLOAT32_INDEX = 2**24 // _MAX_ORDER
# The transform is a Kronecker product of matrices of this order. Larger ones cost more than the passes that they save.
_FACTOR_ORDER = 8
_MAX_PADDING_FRACTION = 1 / 32


def compute_rotated_size(size: int) -> int:
    return size + -size % _choose_order(size)


def rotate_segment(segment: Array, scale: float = 1.0, dtype: DTypeLike = np.float64) -> Array:
    """Return `scale` times the orthonormal transform of `segment`, which is padded to `compute_rotated_size`."""
    size, order = len(segment), _choose_order(len(segment))
    padded = np.empty(compute_rotated_size(size), dtype)
    padded[:size], padded[size:] = segment, 0
    padded[:size] *= _get_signs(size)
    return _apply_hadamard(padded, order, scale / math.sqrt(order))


def invert_rotation(indexes: Array, step: float, size: int, out: Float64Array | None = None) -> Float64Array:
    """Return the segment of `size` values whose rotation is nearest to `indexes * step`.

    Float32 `indexes` are faster, and give the same bits if they are integers of up to MAX_FLOAT32_INDEX.
    """
    order = _choose_order(size)
    values = _apply_hadamard(indexes.copy(), order, 1.0)[:size]
    # The sign of a zero depends on the order of summation.
    values += 0
    values *= _get_signs(size)
    result = np.empty(size) if out is None else out
    np.multiply(values, step / math.sqrt(order), out=result, dtype=np.float64)
    return result


def _apply_hadamard(values: Array, order: int, scale: float) -> Array:
    """Return the transform in the dtype of `values`, which it overwrites."""
    block_count, spare = 1, np.empty_like(values)
    while True:
        factor_order = min(_FACTOR_ORDER, order // block_count)
        # The first pass is cut into several products, which are then too small for BLAS to start threads.
        shape = block_count, factor_order, min(_FACTOR_ORDER, order // factor_order) if block_count == 1 else 1, -1
        factor = (scale * _build_hadamard(factor_order)).astype(values.dtype)
        np.matmul(factor, values.reshape(shape).swapaxes(1, 2), out=spare.reshape(shape).swapaxes(1, 2))
        values, spare, block_count, scale = spare, values, block_count * factor_order, 1.0
        if block_count == order:
            return values


@lru_cache(maxsize=1024)
def _choose_order(size: int) -> int:
    order = _MAX_ORDER
    while -size % order > _MAX_PADDING_FRACTION * size:
        order //= 2
    return order


@cache
def _build_hadamard(order: int) -> Array:
    return np.ones((1, 1)) if order == 1 else np.kron([[1, 1], [1, -1]], _build_hadamard(order // 2))


def _get_signs(size: int) -> Array:
    return _generate_signs(size.bit_length())[:size]


@cache
def _generate_signs(size_bit_count: int) -> Array:
    return 1 - 2 * (generate_random_words("rotation", 1 << size_bit_count) & 1).astype(np.int8)
