"""Stochastic rounding to power-of-two grids, and lossless coding of values that lie on such grids.

Sums of rounded values lie on the finest of their grids, so adding them loses nothing. Segments whose integers have a
similar scale form a group, which shares one Huffman table. See docs/share-codec.md.
"""

import random
import struct
import zlib
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec.fixed_point import (
    CHUNK_SIZE,
    MAX_EXPONENT,
    MAX_INTEGER_BITS,
    MAX_MAGNITUDE,
    MIN_EXPONENT,
    FixedPoint,
    Segments,
    choose_integer_type,
    coarsen_grids,
    convert_to_fixed_point,
    scale_values,
)
from pushsum.codec.integers import MAX_INTEGER, decode_integers, encode_integers
from pushsum.codec.packing import MAX_RADIX, Reader, compress_bytes, pack_residues, unpack_residues
from pushsum.codec.random_bits import draw_secret_bytes
from pushsum.codec.rice import decode_rice, encode_rice
from pushsum.errors import ProtocolError

_MIN_GRID_EXPONENT = -1000
_MAX_ROUNDED_BITS = 50
_MAX_DITHERED_BITS = 32
# A frame's temporary arrays fit the CPU's cache, and are reused by the allocator without page faults.
_MAX_FRAME_SIZE = 1 << 17
# In place of a frame's count of uncoded bits.
_RICE_FRAME = 255
# A group id is one of these two or a scale class between them, plus _SPARSE_FLAG if only nonzero values are coded.
_ZERO_GROUP = 0
_RAW_GROUP = 127
_SPARSE_FLAG = 128
_MIN_SPARSE_ZERO_FRACTION = 1 / 32
_MIN_SPARSE_ZERO_COUNT = 8
# A smooth distribution has about this many zeros for each value of magnitude 1. Only further ones count as sparse.
_SMOOTH_ZERO_RATIO = 0.6
# Below this fraction of nonzero values, the gaps between their indexes take fewer bytes than a compressed bitmap.
_MIN_BITMAP_DENSITY = 1 / 16
_NONZERO_COUNT = struct.Struct("<I")
_MIN_COMPRESSED_SEGMENT_COUNT = 16
_TABLE_BYTES_PER_SEGMENT = 3
# The table has `exponent + (factor - 1) * _EXPONENT_COUNT` for a grid of `factor * 2 ** exponent`.
_EXPONENT_COUNT = MAX_EXPONENT - MIN_EXPONENT + 1
MAX_FACTOR = 15
# By item size, the fastest type that holds the sum of a chunk's magnitudes.
_SUM_TYPES = {2: np.int32, 4: np.int64, 8: np.float64}


class _EncodedVector(NamedTuple):
    data: Buffer
    bounds: Bounds
    # The segment indexes and the elements of each group.
    groups: list[tuple[list[int], Array]]
    # None if the decoder multiplies it by factors.
    fixed_point: FixedPoint | None = None


# An author decodes an entry twice just after encoding it, and an owner its block. Nothing else depends on this.
_last_encoded = _EncodedVector(b"", (), [])


def round_to_grid(
    values: Float64Array, bounds: Bounds, steps: Float64Array, rng: random.Random, is_upward: Array | None = None
) -> Float64Array:
    """Return the values of `round_to_fixed_point`."""
    return round_to_fixed_point(values, bounds, steps, rng, is_upward).compute_values(Segments(bounds))


def round_to_fixed_point(
    values: Float64Array, bounds: Bounds, steps: Float64Array, rng: random.Random, is_upward: Array | None = None
) -> FixedPoint:
    """Round segment `i` of `values` stochastically to multiples of the largest power of two up to `steps[i]`.

    Multiples stay unchanged. The dither has 16 bits, so the bias is at most 2 ** -17 of the grid's step. That step is
    at least 2 ** -1000, and large enough that the integers are below 2 ** 50. A segment that `is_upward` is rounded
    up instead, so that no sum of such segments is below its exact value.
    """
    segments = Segments(bounds)
    significands, peak_exponents = np.frexp(segments.compute_peaks(values))
    # A peak within one step of the next power of two can be rounded up to it.
    peak_exponents += significands > 1 - 2.0**-_MAX_ROUNDED_BITS
    # The exponent of 0 is 0, which would make its step 0.5.
    step_exponents = np.frexp(np.maximum(steps, 2.0**_MIN_GRID_EXPONENT))[1] - 1
    exponents = np.maximum(step_exponents, peak_exponents - _MAX_ROUNDED_BITS)
    # One value's dither is uniform although all chunks share the low bytes, which halves the secret bytes to generate.
    high_bytes, low_bytes = np.split(draw_secret_bytes(rng, len(values) + min(len(values), CHUNK_SIZE)), [len(values)])
    low_parts = (low_bytes.astype(np.float64) + 128.5) * 2.0**-16
    is_upward = np.zeros(len(segments), np.bool_) if is_upward is None else is_upward
    is_narrow = ~is_upward & (peak_exponents - exponents <= _MAX_DITHERED_BITS)
    rounded = np.empty(len(values), choose_integer_type(int((peak_exponents - exponents).max(initial=0))))
    for chunk, indexes in segments.iterate_chunks():
        dither = high_bytes[chunk].astype(np.float64)
        dither *= 2.0**-8
        dither += low_parts[: len(dither)]
        scaled = scale_values(values[chunk], -exponents, indexes)
        if is_narrow[indexes].all():
            scaled += dither
            integers = np.rint(scaled, out=scaled)
        else:
            # Added to a large integer, the dither would lose its low bits.
            integers = np.floor(scaled)
            # A tiny value may underflow to 0.
            is_below = scale_values(integers, exponents, indexes) < values[chunk]
            integers += np.where(is_upward[indexes], is_below, np.rint(scaled - integers + dither))
        rounded[chunk] = integers
    return coarsen_grids(FixedPoint(rounded, exponents, np.ones(len(segments), np.bool_)), segments)


def encode_exact(values: Float64Array, bounds: Bounds, factors: Array | None = None) -> bytes:
    """Encode finite `values` deterministically and losslessly, except that -0.0 becomes 0.0.

    With `factors`, from 1 to MAX_FACTOR, the decoder multiplies segment `i` by `factors[i]`.
    """
    return _encode_segments(convert_to_fixed_point(values, Segments(bounds)), values, bounds, factors)


def encode_fixed_point(values: FixedPoint, bounds: Bounds) -> bytes:
    """Return `encode_exact` of `values`, which are from `round_to_fixed_point`."""
    assert values.is_exact.all(), "only float64 values can be encoded raw"
    return _encode_segments(values, np.empty(0), bounds, None)


def _encode_segments(fixed_point: FixedPoint, values: Float64Array, bounds: Bounds, factors: Array | None) -> bytes:
    """`values` are read only where `fixed_point` is not exact."""
    global _last_encoded
    segments, groups = Segments(bounds), []
    group_ids = _assign_groups(values, fixed_point, segments)
    grids = fixed_point.exponents + (0 if factors is None else (factors - 1) * _EXPONENT_COUNT)
    table = np.concatenate([group_ids, grids.astype("<i2").view(np.uint8)])
    parts = [compress_bytes(table) if len(segments) >= _MIN_COMPRESSED_SEGMENT_COUNT else table.tobytes()]
    for group_id, indexes in _list_groups(group_ids):
        is_raw = group_id & ~_SPARSE_FLAG == _RAW_GROUP
        elements = segments.gather_values(values if is_raw else fixed_point.integers, indexes)
        groups.append((indexes, elements + 0.0 if is_raw else elements))
        if group_id & _SPARSE_FLAG:
            is_nonzero = elements != 0
            parts += _encode_nonzero_indexes(is_nonzero)
            elements = elements.compress(is_nonzero)
        parts += [(elements + 0.0).astype("<f8", copy=False).tobytes()] if is_raw else _encode_wide_integers(elements)
    _last_encoded = encoded = _EncodedVector(b"".join(parts), bounds, groups, fixed_point if factors is None else None)
    return bytes(encoded.data)


def decode_exact(data: Buffer, bounds: Bounds) -> Float64Array:
    """Invert `encode_exact` into a new array. Raise ProtocolError if `data` is malformed or exceeds MAX_MAGNITUDE."""
    segments, reader = Segments(bounds), Reader(data)
    group_ids, steps = _read_table(reader, len(segments))
    if (encoded := _last_encoded).data is data and encoded.bounds is bounds:
        groups = encoded.groups
    else:
        groups = [
            (indexes, _read_group(reader, group_id, segments.count_values(indexes)))
            for group_id, indexes in _list_groups(group_ids)
        ]
        reader.check_exhausted()
    values = segments.scale_groups(groups, steps)
    # No integer reaches 2 ** 63, so most steps make a pass over the values unnecessary.
    is_bounded = steps.max(initial=0) <= MAX_MAGNITUDE / 2**63 and not (group_ids % _SPARSE_FLAG == _RAW_GROUP).any()
    if not is_bounded and (peak := max(values.max(initial=0), -values.min(initial=0))) > MAX_MAGNITUDE:
        raise ProtocolError(f"expected magnitudes of at most {MAX_MAGNITUDE:g}, got {peak:g}")
    return values


def decode_fixed_point(data: Buffer, bounds: Bounds) -> FixedPoint:
    """Return `convert_to_fixed_point` of `decode_exact`. The caller must not modify the result."""
    if (encoded := _last_encoded).data is data and encoded.bounds is bounds and encoded.fixed_point is not None:
        return encoded.fixed_point
    return convert_to_fixed_point(decode_exact(data, bounds), Segments(bounds))


def _assign_groups(values: Float64Array, fixed_point: FixedPoint, segments: Segments) -> Array:
    """Return each segment's uint8 group id, from its zero count and the mean magnitude of its nonzero integers."""
    nonzero_counts, one_counts, sums = np.zeros((3, len(segments)))
    for chunk, indexes in segments.iterate_chunks():
        magnitudes = np.abs(fixed_point.integers[chunk])
        if isinstance(indexes, int):
            nonzero_counts[indexes] += np.count_nonzero(magnitudes != 0)
            one_counts[indexes] += np.count_nonzero(magnitudes == 1)
            sums[indexes] += magnitudes.sum(dtype=_SUM_TYPES[magnitudes.itemsize])
        else:
            nonzero_counts += np.bincount(indexes, magnitudes != 0, len(segments))
            one_counts += np.bincount(indexes, magnitudes == 1, len(segments))
            sums += np.bincount(indexes, magnitudes, len(segments))
    for index in np.flatnonzero(~fixed_point.is_exact).tolist():
        nonzero_counts[index] = np.count_nonzero(segments.gather_values(values, [index]))
    means = sums / np.maximum(nonzero_counts, 1)
    # Each group costs up to 100 bytes, so smaller stripes use wider scale classes.
    half_octaves_per_class = 1 if segments.value_count >= 2**16 else 2 if segments.value_count >= 2**14 else 4
    group_ids: Array = (np.frexp(means * means)[1] // half_octaves_per_class + 1).astype(np.uint8)
    group_ids[~fixed_point.is_exact] = _RAW_GROUP
    min_zero_counts = segments.lengths * _MIN_SPARSE_ZERO_FRACTION + _MIN_SPARSE_ZERO_COUNT
    min_zero_counts += _SMOOTH_ZERO_RATIO * one_counts * fixed_point.is_exact
    group_ids[segments.lengths - nonzero_counts >= min_zero_counts] |= _SPARSE_FLAG
    group_ids[nonzero_counts == 0] = _ZERO_GROUP
    return group_ids


def _list_groups(group_ids: Array) -> list[tuple[int, list[int]]]:
    """Return the id and segment indexes of each group except _ZERO_GROUP, in order of first appearance."""
    groups: dict[int, list[int]] = {}
    for index, group_id in enumerate(group_ids.tolist()):
        if group_id != _ZERO_GROUP:
            groups.setdefault(group_id, []).append(index)
    return list(groups.items())


def _read_table(reader: Reader, segment_count: int) -> tuple[Array, Array]:
    """Return each segment's group id, and the step by which its elements are multiplied."""
    size = _TABLE_BYTES_PER_SEGMENT * segment_count
    is_compressed = segment_count >= _MIN_COMPRESSED_SEGMENT_COUNT
    table = reader.read_compressed(size) if is_compressed else reader.read_array("u1", size)
    group_ids, grids = table[:segment_count], table[segment_count:].view("<i2").astype(np.int32)
    factors, exponents = np.divmod(grids + (_EXPONENT_COUNT - MIN_EXPONENT), _EXPONENT_COUNT)
    if ((factors < 1) | (factors > MAX_FACTOR)).any():
        raise ProtocolError(f"expected grid factors from 1 to {MAX_FACTOR}")
    exponents = np.where(group_ids % _SPARSE_FLAG == _RAW_GROUP, 0, exponents + MIN_EXPONENT)
    with np.errstate(over="ignore"):
        return group_ids, np.ldexp(factors.astype(np.float64), exponents).clip(max=2.0**MAX_EXPONENT)


def _read_group(reader: Reader, group_id: int, count: int) -> Array:
    if group_id & _SPARSE_FLAG:
        indexes = _decode_nonzero_indexes(reader, count)
        nonzero_elements = _read_group(reader, group_id & ~_SPARSE_FLAG, len(indexes))
        elements = np.zeros(count, nonzero_elements.dtype)
        elements[indexes] = nonzero_elements
        return elements
    if count == 0 or group_id == _ZERO_GROUP:
        raise ProtocolError(f"a segment without nonzero values must have group id {_ZERO_GROUP}")
    if group_id != _RAW_GROUP:
        return _decode_wide_integers(reader, count)
    raw_values = reader.read_array("<f8", count)
    if not np.isfinite(raw_values).all():
        raise ProtocolError("a raw segment has a non-finite value")
    return raw_values


def _encode_nonzero_indexes(is_nonzero: Array) -> list[bytes]:
    nonzero_count = np.count_nonzero(is_nonzero)
    header = _NONZERO_COUNT.pack(nonzero_count)
    if nonzero_count >= len(is_nonzero) * _MIN_BITMAP_DENSITY:
        return [header, compress_bytes(np.packbits(is_nonzero), zlib.Z_RLE)]
    return [header, *_encode_wide_integers(np.diff(np.flatnonzero(is_nonzero), prepend=-1))]


def _decode_nonzero_indexes(reader: Reader, count: int) -> Array:
    (nonzero_count,) = reader.read_struct(_NONZERO_COUNT)
    if nonzero_count >= count * _MIN_BITMAP_DENSITY:
        indexes = np.flatnonzero(np.unpackbits(reader.read_compressed(-(-count // 8)), count=count).view(np.bool_))
        if len(indexes) != nonzero_count:
            raise ProtocolError(f"expected a bitmap of {nonzero_count} nonzero values, got {len(indexes)}")
        return indexes
    gaps = _decode_wide_integers(reader, nonzero_count).astype(np.int64)
    if ((gaps < 1) | (gaps > count)).any() or gaps.sum() > count:
        raise ProtocolError(f"expected increasing indexes below {count} for the nonzero values")
    return np.cumsum(gaps) - 1


def _split_frames(count: int) -> list[tuple[int, int]]:
    frame_count = max(1, -(-count // _MAX_FRAME_SIZE))
    return list(pairwise(count * index // frame_count for index in range(frame_count + 1)))


def _encode_wide_integers(integers: Array) -> list[bytes]:
    return [part for start, stop in _split_frames(len(integers)) for part in _encode_frame(integers[start:stop])]


def _decode_wide_integers(reader: Reader, count: int) -> Array:
    frames = [_decode_frame(reader, stop - start) for start, stop in _split_frames(count)]
    return frames[0] if len(frames) == 1 else np.concatenate(frames)


def _encode_frame(integers: Array) -> list[bytes]:
    """Low bits beyond the range or the largest divisor of `encode_integers` stay uncoded."""
    is_narrow = max(int(integers.max()), -int(integers.min())) <= MAX_INTEGER
    if is_narrow and (parts := encode_rice(integers.astype(np.int32) if integers.itemsize > 4 else integers)):
        return [bytes([_RICE_FRAME]), *parts]
    magnitudes = np.abs(integers)
    peak, low_bit_count = int(magnitudes.max()), 0
    if peak > MAX_RADIX:
        median = int(np.partition(magnitudes, len(integers) // 2)[len(integers) // 2])
        low_bit_count = max(peak // MAX_INTEGER, median // MAX_RADIX).bit_length()
    high_parts = (integers >> low_bit_count if low_bit_count else integers).astype(np.int32)
    return [bytes([low_bit_count]), *encode_integers(high_parts), *pack_residues(integers, low_bit_count)]


def _decode_frame(reader: Reader, count: int) -> Array:
    if (low_bit_count := reader.read_bytes(1)[0]) == _RICE_FRAME:
        return decode_rice(reader, count)
    if low_bit_count > MAX_INTEGER_BITS:
        raise ProtocolError(f"expected at most {MAX_INTEGER_BITS} uncoded bits, got {low_bit_count}")
    integers = decode_integers(reader, count)
    if low_bit_count:
        integers = integers.astype(np.int64) << low_bit_count
        integers |= unpack_residues(reader, count, low_bit_count).astype(np.int64)
    return integers
