"""The format of every coded vector: one segment for each tensor, each with a coding of its own.

The log holds coded vectors, so `decode_vector` must be bit-exact on every machine. It uses only integer and
element-wise IEEE operations. See docs/share-codec.md.
"""

import enum
import math
import struct
import zlib
from collections.abc import Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec.grid import MAX_FRAME_SIZE, split_frames
from pushsum.codec.integers import MAX_INTEGER, decode_integers, encode_integers
from pushsum.codec.packing import Reader, compress_bytes, pack_digits, unpack_digits
from pushsum.codec.random_bits import generate_random_words
from pushsum.codec.rice import decode_rice, encode_rice
from pushsum.codec.rotation import compute_rotated_size, invert_rotation
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_max_magnitude, round_to_float32

# Values of a step that select another coding than rounding.
STEP_OMITTED, STEP_EXACT, STEP_FLOAT32 = math.inf, 0.0, -1.0
# No honest value comes near this, and sums of the squares of such values cannot overflow.
MAX_MAGNITUDE = 1e100
_CODING, _STEP, _MODULUS = struct.Struct("<B"), struct.Struct("<d"), struct.Struct("<H")
_COUNT = struct.Struct("<I")
_DITHER_OFFSET_COUNT = 1 << 16
_SAMPLE_COUNT = 256
_MIN_SEGMENT_SAMPLE_COUNT = 16
# The largest of a million normal differences is about twice the largest of the samples.
_SAMPLE_MARGIN = 2.5
# With a larger modulus, a failed guess would waste more than a correct one saves.
_MAX_MODULUS = 128
# Half-precision values lie on a fine grid too, but are smaller as byte planes.
_WIDE_INDEX = 1 << 16
# Up to this fraction of nonzero indexes, coding their positions is faster and no larger than coding every index.
_MAX_SPARSE_DENSITY = 1 / 8
# In a smaller segment, the second header costs more than the positions save.
_MIN_SPARSE_SIZE = 4096


class _Coding(enum.IntEnum):
    ZEROS = 0
    INTEGERS = 1
    RESIDUES = 2
    FLOAT32 = 3
    FLOAT64 = 4
    FLOAT32_PLANES = 5
    FLOAT64_PLANES = 6
    SPARSE_INTEGERS = 7
    NORMAL_INTEGERS = 8
    ROTATED = 9


class IndexedSegment(NamedTuple):
    """The values `indexes * step`, or those whose rotation they are."""

    indexes: Array
    step: float
    is_rotated: bool


class _EncodedVector(bytes):
    """A freshly coded vector, which spares its sender the entropy decoding in `read_vector`."""

    # For each segment: its indexes and step, or its encoding if it is not rounded. Empty after the first read.
    segments: list[tuple[Array, float] | bytes]


def encode_rounded(
    values: Float64Array, bounds: Bounds, steps: Float64Array, dither_seed: int | None = None, factor: float = 1.0
) -> bytes:
    """Round each segment to multiples of its step, and encode that times `factor`, or return b"" if it is zero.

    With a `dither_seed`, rounding is unbiased and independent between seeds. The same seed and step round a remainder
    to zero, so only values that have changed since cost any bits.
    """
    parts: list[bytes] = []
    segments: list[tuple[Array, float] | bytes] = []
    for (start, end), step in zip(pairwise(bounds), steps.tolist(), strict=True):
        if step in (STEP_OMITTED, STEP_EXACT, STEP_FLOAT32):
            parts.append(_encode_unrounded(values[start:end], step, factor))
            segments.append(parts[-1])
        else:
            indexes = _round_segment(values[start:end], step, dither_seed)
            parts.append(b"".join(_encode_indexes(indexes, step * factor)))
            segments.append((indexes, step * factor) if len(parts[-1]) > _CODING.size else parts[-1])
    data = _EncodedVector(b"".join(parts))
    data.segments = segments
    return data if len(data) > _CODING.size * len(steps) else b""


def encode_indexed(segments: Sequence[IndexedSegment], bounds: Bounds) -> bytes:
    """Encode segments that are already rounded. The indexes of a rotated one are int32, up to MAX_INTEGER."""
    parts: list[bytes] = []
    decoded: list[tuple[Array, float] | bytes] = []
    for (start, end), (indexes, step, is_rotated) in zip(pairwise(bounds), segments, strict=True):
        if is_rotated and indexes.any():
            parts += [_CODING.pack(_Coding.ROTATED), _STEP.pack(_check_step(step)), *_encode_indexes(indexes, 1.0)]
            decoded.append((invert_rotation(indexes, step, end - start), 1.0))
        else:
            parts.append(_encode_unrounded(indexes, STEP_EXACT if indexes.any() else STEP_OMITTED, step))
            decoded.append(parts[-1])
    data = _EncodedVector(b"".join(parts))
    data.segments = decoded
    return data


def encode_exact(values: Array, bounds: Bounds, reference_samples: Array | None = None) -> bytes:
    """Encode `values` without loss. A segment on a power-of-two grid costs only the bits of its integers.

    Given `take_samples` of a nearby reference, it may cost only their low bits. The receiver then decodes against that
    reference, and must verify the result.
    """
    stride = _get_sample_stride(len(values))
    differences = np.zeros(0) if reference_samples is None else np.abs(take_samples(values) - reference_samples)
    sampled = (differences[-(-start // stride) : -(-end // stride)] for start, end in pairwise(bounds))
    radii = [
        _SAMPLE_MARGIN * float(each.max()) if len(each) >= _MIN_SEGMENT_SAMPLE_COUNT else math.inf for each in sampled
    ]
    return encode_residues(values, bounds, radii)


def encode_bit_exact(values: Array, bounds: Bounds) -> bytes:
    """Encode `values` like `encode_exact`, but keep the sign of each zero, which an integer cannot hold."""
    return b"".join(
        b"".join(_encode_planes(each)) if find_negative_zeros(each).any() else encode_exact(each, (0, len(each)))
        for each in np.split(values, bounds[1:-1])
    )


def find_negative_zeros(values: Array) -> Array:
    mask: Array = np.signbit(values) & (values == 0)
    return mask


def encode_residues(values: Array, bounds: Bounds, radii: Sequence[float]) -> bytes:
    """Encode `values` for a reference that differs from each segment by at most its entry in `radii`.

    Against a more distant reference the result decodes to other values, so the receiver must verify them.
    """
    parts: list[bytes] = []
    for (start, end), radius in zip(pairwise(bounds), radii, strict=True):
        on_grid = _find_grid(values[start:end])
        if on_grid is None:
            parts += _encode_planes(values[start:end])
            continue
        indexes, step = on_grid
        modulus = 2 * radius / step + 3
        if modulus <= _MAX_MODULUS:
            radix = int(modulus)
            parts += [_CODING.pack(_Coding.RESIDUES), _STEP.pack(step), _MODULUS.pack(radix)]
            parts.append(pack_digits(indexes % radix, radix))
        elif compute_max_magnitude(indexes) < _WIDE_INDEX:
            parts += _encode_indexes(indexes, step)
        else:
            candidates = _encode_indexes(indexes, step), _encode_planes(values[start:end])
            parts.append(min(map(b"".join, candidates), key=len))
    return b"".join(parts)


def is_coarsely_rounded(values: Array, bounds: Bounds) -> bool:
    """Return whether a sample of the largest segment suggests that `encode_exact` would need few bits a value."""
    start, end = max(pairwise(bounds), key=lambda pair: pair[1] - pair[0])
    segment = values[start:end]
    samples = take_samples(segment)
    if np.count_nonzero(samples) < _MIN_SEGMENT_SAMPLE_COUNT:
        samples = take_samples(segment[segment != 0])
    on_grid = _find_grid(samples) if len(samples) else (np.zeros(1), 1.0)
    return on_grid is not None and compute_max_magnitude(on_grid[0]) < _WIDE_INDEX


def take_samples(values: Array) -> Array:
    return values[:: _get_sample_stride(len(values))].copy()


def decode_vector(data: Buffer, bounds: Bounds, reference: Array | None = None) -> Float64Array:
    """Return the finite values in `data`, or raise ProtocolError."""
    reader, values = Reader(data), np.empty(bounds[-1])
    for start, end in pairwise(bounds):
        (coding,) = reader.read_struct(_CODING)
        if coding == _Coding.ROTATED:
            values[start:end] = _decode_rotated(reader, end - start)
        else:
            _decode_segment(reader, coding, values[start:end], None if reference is None else reference[start:end])
    reader.check_exhausted()
    return values


def read_vector(data: Buffer, bounds: Bounds) -> Float64Array:
    """Return `decode_vector(data, bounds)`, bit for bit. The first call on a result of `encode_rounded` is faster."""
    if not isinstance(data, _EncodedVector) or not data.segments:
        return decode_vector(data, bounds)
    values, segments, data.segments = np.empty(bounds[-1]), data.segments, []
    for (start, end), segment in zip(pairwise(bounds), segments, strict=True):
        if isinstance(segment, bytes):
            values[start:end] = decode_vector(segment, (0, end - start))
        else:
            indexes, step = segment
            np.multiply(indexes, _check_step(step), out=values[start:end])
    return values


def check_magnitude(values: Array) -> None:
    if not compute_max_magnitude(values) <= MAX_MAGNITUDE:
        raise ProtocolError(f"values are not finite or exceed {MAX_MAGNITUDE:g}")


def _encode_unrounded(segment: Float64Array, step: float, factor: float) -> bytes:
    if step == STEP_OMITTED:
        return _CODING.pack(_Coding.ZEROS)
    if step == STEP_EXACT:
        values = segment * factor
        data = _CODING.pack(_Coding.FLOAT64) + values.tobytes()
        # Dense values barely compress, so only a segment with zeros is worth the time.
        return data if values.all() else min(data, b"".join(_encode_planes(values)), key=len)
    # Mass can exceed the range of float32.
    scale = math.ldexp(1.0, math.frexp(compute_max_magnitude(segment))[1])
    return _CODING.pack(_Coding.FLOAT32) + _STEP.pack(scale * factor) + round_to_float32(segment / scale).tobytes()


def _round_segment(segment: Float64Array, step: float, dither_seed: int | None) -> Array:
    indexes = np.empty(len(segment), np.int32)
    for low, high in split_frames(len(segment)):
        coordinates = segment[low:high] * (1 / step)
        if dither_seed is not None:
            offset = dither_seed % _DITHER_OFFSET_COUNT
            coordinates += _generate_dither((high - low).bit_length())[offset : offset + high - low]
        # What is clipped stays with the sender, like any remainder.
        np.rint(coordinates, out=coordinates).clip(-MAX_INTEGER, MAX_INTEGER, out=coordinates)
        indexes[low:high] = coordinates
    return indexes


def _encode_indexes(indexes: Array, step: float) -> list[bytes]:
    is_nonzero = indexes != 0
    nonzero_count = np.count_nonzero(is_nonzero)
    if not nonzero_count:
        return [_CODING.pack(_Coding.ZEROS)]
    if len(indexes) < _MIN_SPARSE_SIZE or nonzero_count > _MAX_SPARSE_DENSITY * len(indexes):
        if parts := encode_rice(indexes):
            return [_CODING.pack(_Coding.NORMAL_INTEGERS), _STEP.pack(step), *parts]
        return [_CODING.pack(_Coding.INTEGERS), _STEP.pack(step), *_encode_frames(indexes)]
    positions = np.flatnonzero(is_nonzero)
    gaps = (np.diff(positions, prepend=-1) - 1).astype(np.int32)
    header = _CODING.pack(_Coding.SPARSE_INTEGERS), _STEP.pack(step), _COUNT.pack(nonzero_count)
    return [*header, *_encode_frames(gaps), *_encode_frames(indexes[positions])]


def _encode_frames(integers: Array) -> list[bytes]:
    return [part for low, high in split_frames(len(integers)) for part in encode_integers(integers[low:high])]


def _decode_frames(reader: Reader, count: int) -> Array:
    return np.concatenate([decode_integers(reader, high - low) for low, high in split_frames(count)])


def _decode_segment(reader: Reader, coding: int, segment: Float64Array, reference: Array | None) -> None:
    if coding == _Coding.ZEROS:
        segment[:] = 0
    elif coding == _Coding.INTEGERS:
        step = _read_step(reader)
        for low, high in split_frames(len(segment)):
            np.multiply(decode_integers(reader, high - low), step, out=segment[low:high])
    elif coding == _Coding.NORMAL_INTEGERS:
        step = _read_step(reader)
        np.multiply(decode_rice(reader, len(segment)), step, out=segment, dtype=np.float64)
    elif coding == _Coding.SPARSE_INTEGERS:
        _decode_sparse(reader, segment)
    elif coding == _Coding.RESIDUES and reference is not None:
        _decode_residues(reader, reference, segment)
    else:
        _decode_floats(reader, coding, segment)


def _decode_rotated(reader: Reader, size: int) -> Float64Array:
    step, (coding,), indexes = _read_step(reader), reader.read_struct(_CODING), np.empty(compute_rotated_size(size))
    _decode_segment(reader, coding, indexes, None)
    if compute_max_magnitude(indexes) > MAX_INTEGER:
        raise ProtocolError(f"the indexes of a rotated segment exceed {MAX_INTEGER}")
    return invert_rotation(indexes, step, size)


def _decode_sparse(reader: Reader, segment: Float64Array) -> None:
    step, (count,) = _read_step(reader), reader.read_struct(_COUNT)
    if not 0 < count <= len(segment):
        raise ProtocolError(f"expected 1 to {len(segment)} nonzero indexes, got {count}")
    gaps = _decode_frames(reader, count)
    positions = np.cumsum(gaps.astype(np.int64) + 1) - 1
    if gaps.min() < 0 or positions[-1] >= len(segment):
        raise ProtocolError(f"the positions of nonzero indexes must increase and be below {len(segment)}")
    segment[:] = 0
    segment[positions] = _decode_frames(reader, count) * step


def _find_grid(segment: Array) -> tuple[Array, float] | None:
    """Return the integers and the largest power of two whose product is `segment`, if the integers are small."""
    step = math.ldexp(1.0, max(math.frexp(compute_max_magnitude(segment))[1], -900)) / MAX_INTEGER
    coordinates = np.multiply(segment, 1 / step, dtype=np.float64)
    indexes = coordinates.astype(np.int32)
    if not np.array_equal(indexes * step, segment):
        return None
    used_bits = int(np.bitwise_or.reduce(indexes)) or 1
    shift = (used_bits & -used_bits).bit_length() - 1
    return indexes >> shift, math.ldexp(step, shift)


def _encode_planes(segment: Array) -> list[bytes]:
    """Compress each byte of the values apart, so that the zero bytes of a narrower dtype cost nothing."""
    narrowed = round_to_float32(segment)
    coding = _Coding.FLOAT64_PLANES
    if np.array_equal(narrowed, segment):
        segment, coding = narrowed, _Coding.FLOAT32_PLANES
    planes = segment.view(np.uint8).reshape(len(segment), -1).T
    return [_CODING.pack(coding), *(compress_bytes(plane, zlib.Z_RLE) for plane in planes)]


def _decode_residues(reader: Reader, reference: Array, segment: Float64Array) -> None:
    step, (modulus,) = _read_step(reader), reader.read_struct(_MODULUS)
    if not 1 < modulus <= _MAX_MODULUS:
        raise ProtocolError(f"expected a modulus from 2 to {_MAX_MODULUS}, got {modulus}")
    limit = MAX_INTEGER * step
    lowest = np.rint(reference.astype(np.float64).clip(-limit, limit) / step).astype(np.int64) - modulus // 2
    np.multiply(lowest + (unpack_digits(reader, len(segment), modulus) - lowest) % modulus, step, out=segment)


def _decode_floats(reader: Reader, coding: int, segment: Float64Array) -> None:
    # Casting a signaling NaN warns; the check below reports it.
    with np.errstate(invalid="ignore"):
        if coding == _Coding.FLOAT64:
            segment[:] = reader.read_array("<f8", len(segment))
        elif coding == _Coding.FLOAT32:
            scale = _read_step(reader)
            np.multiply(reader.read_array("<f4", len(segment)), scale, out=segment, dtype=np.float64)
        elif coding in (_Coding.FLOAT32_PLANES, _Coding.FLOAT64_PLANES):
            width = 4 if coding == _Coding.FLOAT32_PLANES else 8
            planes = np.stack([reader.read_compressed(len(segment)) for _ in range(width)], axis=1)
            segment[:] = planes.view(f"<f{width}").ravel()
        else:
            raise ProtocolError(f"unexpected segment coding {coding}")
    check_magnitude(segment)


def _read_step(reader: Reader) -> float:
    return _check_step(reader.read_struct(_STEP)[0])


def _check_step(step: float) -> float:
    if not 1e-300 <= step <= MAX_MAGNITUDE / 2**31:
        raise ProtocolError(f"step {step} is out of range")
    return step


def _get_sample_stride(size: int) -> int:
    # An odd stride does not lock onto the columns of a matrix whose width is a power of two.
    return size // _SAMPLE_COUNT | 1


@cache
def _generate_dither(size_bit_count: int) -> Array:
    """Return values in (-0.5, 0.5). Windows into one table are enough, since only peers must be independent."""
    words = generate_random_words("dither", min(1 << size_bit_count, MAX_FRAME_SIZE) + _DITHER_OFFSET_COUNT)
    return ((words + 0.5) / 65536 - 0.5).astype(np.float32)
