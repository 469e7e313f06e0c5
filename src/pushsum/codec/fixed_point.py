"""Conversion between float64 values and integers times one power of two for each segment.

Functions work on chunks that fit the CPU's cache. A chunk is a part of one segment or several whole segments, so short
segments add no overhead.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Bounds, Float64Array

# Sums and squares of received values up to this magnitude cannot overflow.
MAX_MAGNITUDE = 1e100
MAX_INTEGER_BITS = 62
# The exponents of the powers of two that float64 can represent.
MIN_EXPONENT = -1074
MAX_EXPONENT = 1023
_MAX_NARROW_BITS = 30
CHUNK_SIZE = 1 << 15
# Segments share a chunk only up to this size, since their factors must then be repeated for each value.
_SHARED_CHUNK_SIZE = 4096


class FixedPoint(NamedTuple):
    """Segment `i` equals its signed `integers` times `2 ** exponents[i]`, if `is_exact[i]`."""

    integers: Array
    exponents: Array
    is_exact: Array

    def compute_values(self, segments: "Segments") -> Float64Array:
        return segments.scale_groups([(range(len(segments)), self.integers)], np.ldexp(1.0, self.exponents))


class Segments:
    """Vectorized operations on the segments of a flat array, which may be empty."""

    def __init__(self, bounds: Bounds) -> None:
        offsets = np.asarray(bounds, np.intp)
        self.lengths: Array = offsets[1:] - offsets[:-1]
        self.value_count = int(bounds[-1])
        self._bounds = bounds
        self._is_nonempty = self.lengths > 0
        self._starts = offsets[:-1][self._is_nonempty]

    def __len__(self) -> int:
        return len(self.lengths)

    def reduce_values(self, operation: np.ufunc, values: Array, dtype: type | None = None) -> Array:
        """Return the reduction of each segment of `values` by `operation`, or 0 for an empty segment."""
        results = np.zeros(len(self), dtype or values.dtype)
        results[self._is_nonempty] = operation.reduceat(values, self._starts, dtype=dtype)
        return results

    def compute_peaks(self, values: Array) -> Array:
        """Return the largest magnitude in each segment of `values`."""
        peaks: Array = np.maximum(self.reduce_values(np.maximum, values), -self.reduce_values(np.minimum, values))
        return peaks

    def compute_rms(self, values: Array) -> Float64Array:
        """Return each segment's RMS. It is not bit-exact across machines, so no replayed record may use it."""
        sums = np.zeros(len(self))
        for chunk, indexes in self.iterate_chunks():
            part = values[chunk].astype(np.float64, copy=False)
            if isinstance(indexes, int):
                sums[indexes] += np.einsum("i,i", part, part)
            else:
                sums += np.bincount(indexes, part * part, len(self))
        rms: Float64Array = np.sqrt(sums / np.maximum(self.lengths, 1))
        return rms

    def iterate_chunks(self) -> Iterator[tuple[slice, int | Array]]:
        """Yield the range of each chunk, and the index of its segment or of each value's segment."""
        for chunk, first, stop in _plan_chunks(tuple(self._bounds)):
            yield chunk, first if stop == first + 1 else np.arange(first, stop).repeat(self.lengths[first:stop])

    def convert_to_integers(self, values: Array, exponents: Array, dtype: type) -> tuple[Array, Array]:
        """Return `values` in steps of `2 ** exponents`, which must fit `dtype`, and whether each segment is exact."""
        integers: Array = np.empty(self.value_count, dtype)
        is_exact = np.ones(len(self), np.bool_)
        shifts, may_underflow = -exponents, exponents.max(initial=0) > 0
        for chunk, indexes in self.iterate_chunks():
            integers[chunk] = scaled = scale_values(values[chunk], shifts, indexes)
            differs = np.rint(scaled) != scaled
            if may_underflow:
                differs |= (scaled == 0) & (values[chunk] != 0)
            if differs.any():
                is_exact[indexes if isinstance(indexes, int) else indexes[differs]] = False
        return integers, is_exact

    def scale_groups(self, groups: Sequence[tuple[Sequence[int], Array]], steps: Float64Array) -> Float64Array:
        """Return the segments that `gather_values` has grouped, each times its step. Other segments are zero."""
        is_complete = sum(len(indexes) for indexes, _ in groups) == len(self)
        values = np.empty(self.value_count) if is_complete else np.zeros(self.value_count)
        with np.errstate(over="ignore", under="ignore"):
            for indexes, integers in groups:
                offset = 0
                for index in indexes:
                    output = values[self._bounds[index] : self._bounds[index + 1]]
                    np.multiply(integers[offset : offset + len(output)], steps[index], out=output, dtype=np.float64)
                    offset += len(output)
        return values

    def gather_values(self, values: Array, indexes: Sequence[int]) -> Array:
        """Return the concatenation of the segments of `values` with ascending `indexes`. It may alias `values`."""
        if indexes[-1] - indexes[0] == len(indexes) - 1:
            return values[self._bounds[indexes[0]] : self._bounds[indexes[-1] + 1]]
        parts = [values[self._bounds[index] : self._bounds[index + 1]] for index in indexes]
        return np.concatenate(parts)

    def count_values(self, indexes: Sequence[int]) -> int:
        return int(sum(self._bounds[index + 1] - self._bounds[index] for index in indexes))


def scale_values(
    values: Array, exponents: Array, indexes: int | Array, out: Float64Array | None = None
) -> Float64Array:
    """Return `values` times `2 ** exponents[indexes]`, which must not overflow, in `out` or a new array."""
    selected, scaled = exponents[indexes], np.empty(len(values)) if out is None else out
    # Multiplication is several times faster than ldexp, but the factor must be representable.
    if isinstance(indexes, int) and abs(selected) < MAX_EXPONENT:
        np.multiply(values, 2.0 ** int(selected), out=scaled, dtype=np.float64)
    else:
        np.ldexp(values.astype(np.float64, copy=False), selected, out=scaled)
    return scaled


def convert_to_fixed_point(values: Float64Array, segments: Segments) -> FixedPoint:
    """Return finite `values` on each segment's coarsest grid. A segment is inexact if it exceeds MAX_INTEGER_BITS."""
    peak_exponents = np.frexp(segments.compute_peaks(values))[1]
    exponents = peak_exponents - _MAX_NARROW_BITS
    integers, is_exact = segments.convert_to_integers(values, exponents, np.int32)
    if not is_exact.all():
        exponents = peak_exponents - MAX_INTEGER_BITS
        integers, is_exact = segments.convert_to_integers(values, exponents, np.int64)
    return coarsen_grids(FixedPoint(integers, exponents, is_exact), segments)


def coarsen_grids(values: FixedPoint, segments: Segments) -> FixedPoint:
    """Return `values` on each exact segment's coarsest grid. Their integers are shifted in place."""
    integers, exponents, is_exact = values
    set_bits = np.where(is_exact, segments.reduce_values(np.bitwise_or, integers), 1)
    trailing_zero_counts = np.maximum(np.frexp(set_bits & -set_bits)[1] - 1, 0)
    shifts = trailing_zero_counts.astype(integers.dtype)
    for chunk, indexes in segments.iterate_chunks() if shifts.any() else ():
        integers[chunk] >>= shifts[indexes]
    return FixedPoint(narrow_integers(integers), np.where(set_bits, exponents + trailing_zero_counts, 0), is_exact)


def narrow_integers(integers: Array) -> Array:
    """Return `integers` in the narrowest of int16, int32 and int64 that holds twice their magnitudes."""
    peak = max(int(integers.max(initial=0)), -int(integers.min(initial=0)))
    return integers.astype(choose_integer_type(peak.bit_length()), copy=False)


def choose_integer_type(bit_count: int) -> type[np.signedinteger[Any]]:
    """Return the narrowest of int16, int32 and int64 that holds twice a magnitude of `bit_count` bits."""
    return np.int16 if bit_count <= 14 else np.int32 if bit_count <= _MAX_NARROW_BITS else np.int64


@lru_cache(maxsize=64)
def _plan_chunks(bounds: tuple[int, ...]) -> list[tuple[slice, int, int]]:
    """Return each chunk's range of values, its first segment, and the segment after its last one."""
    chunks, first = [], 0
    while first < len(bounds) - 1:
        start, stop = bounds[first], first + 1
        while stop < len(bounds) - 1 and bounds[stop + 1] - start <= _SHARED_CHUNK_SIZE:
            stop += 1
        offsets = range(start, bounds[stop], CHUNK_SIZE)
        chunks += [(slice(each, min(each + CHUNK_SIZE, bounds[stop])), first, stop) for each in offsets]
        first = stop
    return chunks
