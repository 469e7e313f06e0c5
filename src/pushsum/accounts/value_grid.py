"""Keeps the trained values of a large model on power-of-two grids, so that a branch codes in 12 bits a value.

The writer of a step block chooses the grids, and every peer rounds to them with the same dither. Replicas therefore
stay equal bit for bit, and a step below the grid still counts in expectation. See journal/catching-up.md.
"""

import math
import struct
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from typing import Annotated

import numpy as np
import xxhash

from pushsum.accounts.sums import decode_values, encode_values
from pushsum.base.arrays import Array, Bounds, Buffer
from pushsum.base.constraints import Range
from pushsum.codec.random_bits import generate_random_words
from pushsum.codec.vectors import decode_vector, encode_bit_exact
from pushsum.compression.rows import get_row_layout
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_rms, convert_to_estimate
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe

# A smaller model has at most 4 MB of float32, and stays exact.
MIN_ROUNDED_MODEL_SIZE = 2**20 + 1
_MIN_CODED_STRIPE_SIZE = MIN_ROUNDED_MODEL_SIZE // 8
# Rounding leaves an RMS of 0.41 steps, so by default a block's error is under 1e-3, and under a fifth of its change.
_MAX_STEP_TO_TOLERANCE_RATIO = 6.6
_MAX_STEP_TO_CHANGE_RATIO = 0.5
# Within this range no multiple of a step is subnormal in float32.
_MAX_EXPONENT = 100
_CHUNK_SIZE = _DITHER_OFFSET_COUNT = 1 << 15
_DITHER_KEY = struct.Struct("<QQQ")


@dataclass(frozen=True, slots=True)
class ValueGrid:
    """The values from `start` to `stop` in a stripe are rounded to multiples of `2 ** exponent`."""

    start: Annotated[int, Range(0, 2**62)]
    stop: Annotated[int, Range(0, 2**62)]
    exponent: Annotated[int, Range(-_MAX_EXPONENT, _MAX_EXPONENT)]


def choose_grids(
    schema: TensorSchema, stripe: Stripe, values: Array, mass: Array, divisor: float, tolerance: float
) -> tuple[ValueGrid, ...]:
    """Return the grids for a compressed block that adds `mass / divisor` to `values`.

    Only a segment that it has compressed and changed gets one, and none without a negative value, such as a variance.
    """
    if schema.size < MIN_ROUNDED_MODEL_SIZE or not len(mass):
        return ()
    grids, specs = [], [spec for spec in schema.specs if spec.size][stripe.tensor_range]
    is_compressible = get_row_layout(schema, stripe).is_compressible
    for spec, is_compressed, (start, stop) in zip(specs, is_compressible, pairwise(stripe.bounds), strict=True):
        if not is_compressed or spec.dtype == "float64" or values[start:stop].min() >= 0:
            continue
        if not (changed_count := np.count_nonzero(mass[start:stop])):
            continue
        value_rms, mass_rms = (float(compute_rms(each, (start, stop))[0]) for each in (values, mass))
        change_rms = mass_rms / divisor
        step = min(
            _MAX_STEP_TO_TOLERANCE_RATIO * tolerance * max(value_rms, change_rms),
            _MAX_STEP_TO_CHANGE_RATIO * change_rms * math.sqrt((stop - start) / changed_count),
        )
        # Float32 cannot resolve a finer grid.
        if step > max(2.0**-24 * value_rms, 2.0**-_MAX_EXPONENT) and max(value_rms, change_rms) < 2.0**64:
            grids.append(ValueGrid(start, stop, math.frexp(step)[1] - 1))
    return tuple(grids)


def round_values(values: Array, grids: tuple[ValueGrid, ...], chain_id: int, height: int) -> None:
    """Round `values` in place, without bias, with the dither of that block. Multiples of a step stay unchanged."""
    for previous_stop, grid in zip((0, *(each.stop for each in grids)), grids, strict=False):
        if not previous_stop <= grid.start < grid.stop <= len(values):
            raise ProtocolError(f"the grids of a step block must be disjoint ascending ranges of {len(values)} values")
        for start in range(grid.start, grid.stop, _CHUNK_SIZE):
            chunk = values[start : min(start + _CHUNK_SIZE, grid.stop)]
            offset = xxhash.xxh3_64_intdigest(_DITHER_KEY.pack(chain_id, height, start)) % _DITHER_OFFSET_COUNT
            with np.errstate(all="ignore"):
                chunk *= 2.0**-grid.exponent
                integers = np.floor(chunk)
                chunk -= integers
                integers += chunk > _generate_dither()[offset : offset + len(chunk)]
                np.multiply(integers, 2.0**grid.exponent, out=chunk)
            if not np.isfinite(chunk).all():
                raise ProtocolError(f"the values of a branch overflow on a grid with exponent {grid.exponent}")


def estimate_branch_size_bytes(schema: TensorSchema, stripe: Stripe) -> int:
    """Return about the size that `encode_branch_values` gives for a stripe whose tensors have all trained."""
    return stripe.size * 3 // 2 if schema.size >= MIN_ROUNDED_MODEL_SIZE else stripe.size * 4


def encode_branch_values(values: Array, bounds: Bounds) -> bytes:
    """Encode `values` without loss. The result has the raw values unless coding them is shorter."""
    if len(values) >= _MIN_CODED_STRIPE_SIZE and len(data := encode_bit_exact(values, bounds)) < values.nbytes:
        return data
    return encode_values(values)


def decode_branch_values(data: Buffer, bounds: Bounds, dtype: np.dtype[np.generic]) -> Array:
    """Invert `encode_branch_values`, or raise ProtocolError."""
    if len(data) == bounds[-1] * dtype.itemsize:
        return decode_values(data, bounds[-1], dtype)
    return convert_to_estimate(decode_vector(data, bounds), bounds[-1], dtype)


@cache
def _generate_dither() -> Array:
    """Return float32 values in (0, 1), whose mean is 0.5 exactly."""
    words = generate_random_words("value grid", _DITHER_OFFSET_COUNT)
    return np.tile((np.argsort(words, kind="stable") + 0.5) / _DITHER_OFFSET_COUNT, 2).astype(np.float32)
