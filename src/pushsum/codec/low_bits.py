"""Hides which member of a batch has changed a value from the low bits of their sum.

Each trainer rounds its step to a grid of its own, and a batch adds them on the finest. Without noise, an odd integer of
the sum would be a value that the member with that grid has changed, such as the row of a word that it has typed.
"""

import hashlib
import math
from collections.abc import Sequence

import numpy as np

from pushsum.base.arrays import Array, Bounds
from pushsum.codec.fixed_point import MAX_INTEGER_BITS, FixedPoint, narrow_integers


def fill_low_bits(
    values: FixedPoint, bounds: Bounds, own_steps: Sequence[float], batch_exponents: Array, secret: bytes
) -> FixedPoint:
    """Return `values` with noise on the grids `2 ** batch_exponents`, which is uniform modulo `own_steps`.

    The noise has a mean of 0 and is at most half of that step. Zeros stay, and so does a segment whose step is 0.
    """
    result = values
    for index, step in enumerate(own_steps):
        segment, exponent = slice(*bounds[index : index + 2]), int(batch_exponents[index])
        bit_count, shift = math.frexp(step)[1] - 1 - exponent, int(values.exponents[index]) - exponent
        if not (step and 0 < bit_count <= shift and values.is_exact[index]):
            continue
        indexes = np.flatnonzero(values.integers[segment]) + segment.start
        # `MaskedUpload` refuses a format that is this fine.
        if int(np.abs(values.integers[indexes]).max(initial=1)).bit_length() + shift > MAX_INTEGER_BITS:
            continue
        if result is values:
            result = FixedPoint(values.integers.astype(np.int64), values.exponents.copy(), values.is_exact)
        noise = _generate_noise(secret + b"low bits %d" % index, len(indexes), bit_count)
        result.integers[indexes], result.exponents[index] = (result.integers[indexes] << shift) + noise, exponent
    return values if result is values else result._replace(integers=narrow_integers(result.integers))


def _generate_noise(seed: bytes, count: int, bit_count: int) -> Array:
    """Return integers of magnitude up to `2 ** (bit_count - 1)`. Each end has half the probability of another value."""
    size_bytes = 1 if bit_count < 8 else 2 if bit_count < 16 else 8
    words = np.frombuffer(hashlib.shake_128(seed).digest(size_bytes * count), f"<u{size_bytes}").astype(np.int64)
    noise: Array = (((words & ((2 << bit_count) - 1)) + 1) >> 1) - (1 << (bit_count - 1))
    return noise
