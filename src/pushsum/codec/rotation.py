"""A fixed randomized Hadamard rotation, which gives all values of a sparse or heavy-tailed segment a similar magnitude.

Each rotated value combines up to 4,096 values at equal distances across the segment. `invert_rotation` is bit-exact
on every machine for integers of up to 40 bits, since their sums are exact in any order.
"""

import math
from functools import cache, lru_cache

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.codec.random_bits import generate_random_words

_MAX_ORDER = 4096
# The transform is a Kronecker product of matrices of this order. Larger ones cost more than the passes that they save.
_FACTOR_ORDER = 8
_MAX_PADDING_FRACTION = 1 / 32


def compute_rotated_size(size: int) -> int:
    return size + -size % _choose_order(size)


def rotate_segment(segment: Float64Array) -> Float64Array:
    """Return the orthonormal transform of `segment`, which is first padded with zeros to `compute_rotated_size`."""
    size, order = len(segment), _choose_order(len(segment))
    padded = np.zeros(compute_rotated_size(size))
    np.multiply(segment, _get_signs(size), out=padded[:size])
    return _apply_hadamard(padded, order, 1 / math.sqrt(order))


def invert_rotation(indexes: Array, step: float, size: int) -> Float64Array:
    """Return the segment of `size` values whose rotation is nearest to `indexes * step`."""
    order = _choose_order(size)
    values = _apply_hadamard(indexes.astype(np.float64, copy=False), order, 1.0)[:size]
    # The sign of a zero depends on the order of summation.
    values += 0
    values *= _get_signs(size)
    values *= step / math.sqrt(order)
    return values


def _apply_hadamard(values: Float64Array, order: int, scale: float) -> Float64Array:
    block_count = 1
    while True:
        factor_order = min(_FACTOR_ORDER, order // block_count)
        # The first pass is cut into several products, which are then too small for BLAS to start threads.
        shape = block_count, factor_order, min(_FACTOR_ORDER, order // factor_order) if block_count == 1 else 1, -1
        source, values = values.reshape(shape), np.empty(values.size).reshape(shape)
        np.matmul(scale * _build_hadamard(factor_order), source.swapaxes(1, 2), out=values.swapaxes(1, 2))
        block_count, scale = block_count * factor_order, 1.0
        if block_count == order:
            return values.ravel()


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
