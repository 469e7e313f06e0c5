"""The format of every coded vector: one segment for each tensor, each with a coding of its own.

The log holds coded vectors, so `decode_vector` must be bit-exact on every machine. It uses only integer and
element-wise IEEE operations. See docs/share-codec.md.
"""

import enum
import math
import struct
import zlib
from itertools import pairwise

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec.integers import MAX_INTEGER, decode_integers, encode_integers, split_frames
from pushsum.codec.packing import Reader, compress_bytes, unpack_digits
from pushsum.codec.rice import decode_rice, encode_rice
from pushsum.codec.rotation import compute_rotated_size, invert_rotation
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_max_magnitude, round_to_float32

# No honest value comes near this, and sums of the squares of such values cannot overflow.
MAX_MAGNITUDE = 1e100
_CODING, _STEP, _MODULUS = struct.Struct("<B"), struct.Struct("<d"), struct.Struct("<H")
_COUNT = struct.Struct("<I")
_MAX_MODULUS = 128
# Half-precision values lie on a fine grid too, but are smaller as byte planes.
_WIDE_INDEX = 1 << 16
# Up to this fraction of nonzero indexes, coding their positions is faster and no larger than coding every index.
_MAX_SPARSE_DENSITY = 1 / 8
# In a smaller segment, the second header costs more than the positions save.
_MIN_SPARSE_SIZE = 4096


class _Coding(enum.IntEnum):
    """RESIDUES, FLOAT32, FLOAT64 and ROTATED are only decoded, for older releases' data."""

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


def encode_exact(values: Array, bounds: Bounds) -> bytes:
    """Encode `values` without loss. A segment on a power-of-two grid costs only the bits of its integers."""
    return b"".join(_encode_segment(values[start:end]) for start, end in pairwise(bounds))


def encode_bit_exact(values: Array, bounds: Bounds) -> bytes:
    """Encode `values` like `encode_exact`, but keep the sign of each zero, which an integer cannot hold."""
    return b"".join(
        b"".join(_encode_planes(each)) if (np.signbit(each) & (each == 0)).any() else _encode_segment(each)
        for each in np.split(values, bounds[1:-1])
    )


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


def check_magnitude(values: Array) -> None:
    if not compute_max_magnitude(values) <= MAX_MAGNITUDE:
        raise ProtocolError(f"values are not finite or exceed {MAX_MAGNITUDE:g}")


def _encode_segment(segment: Array) -> bytes:
    if (on_grid := _find_grid(segment)) is None:
        return b"".join(_encode_planes(segment))
    data = b"".join(_encode_indexes(*on_grid))
    is_wide = compute_max_magnitude(on_grid[0]) >= _WIDE_INDEX
    return min(data, b"".join(_encode_planes(segment)), key=len) if is_wide else data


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
