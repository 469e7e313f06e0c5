"""Byte-level building blocks of the codecs: a bounded reader, mixed-radix packing and compressed fields."""

import struct
import zlib
from functools import lru_cache
from itertools import pairwise
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Buffer
from pushsum.errors import ProtocolError

MAX_RADIX = 1 << 16
# Merging fewer words than this saves less than the NumPy calls cost.
_FINAL_WORD_COUNT = 32
_LENGTH = struct.Struct("<I")


class Reader:
    """Reads consecutive fields of a remote peer's payload, and raises ProtocolError if it is malformed."""

    def __init__(self, data: Buffer) -> None:
        self._view = memoryview(data)
        self._offset = 0

    def read_bytes(self, size: int) -> memoryview:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._view):
            raise ProtocolError(f"truncated payload: expected at least {self._offset} bytes, got {len(self._view)}")
        return self._view[start : self._offset]

    def read_struct(self, layout: struct.Struct) -> tuple[Any, ...]:
        return layout.unpack(self.read_bytes(layout.size))

    def read_array(self, dtype: str, count: int) -> Array:
        return np.frombuffer(self.read_bytes(count * np.dtype(dtype).itemsize), dtype)

    def read_compressed(self, size: int) -> Array:
        """Read a field written by `compress_bytes`, which must expand to exactly `size` bytes."""
        if size == 0:
            return np.empty(0, np.uint8)
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS)
        try:
            data = decompressor.decompress(self.read_bytes(self.read_struct(_LENGTH)[0]), size + 1)
        except zlib.error as error:
            raise ProtocolError(f"malformed compressed field: {error}") from error
        if len(data) != size or not decompressor.eof or decompressor.unused_data:
            raise ProtocolError(f"a compressed field does not expand to exactly {size} bytes")
        return np.frombuffer(data, np.uint8)

    def check_exhausted(self) -> None:
        if self._offset != len(self._view):
            raise ProtocolError(f"oversized payload: expected {self._offset} bytes, got {len(self._view)}")


def compress_bytes(data: Array, strategy: int = zlib.Z_DEFAULT_STRATEGY) -> bytes:
    """Return the bytes of `data` as a length-prefixed raw DEFLATE stream, or nothing if there are none."""
    if data.size == 0:
        return b""
    # zlib clears a table of 2 ** (memory_level + 8) bytes, which would dominate the time for small inputs.
    memory_level = min(9, max(1, data.nbytes.bit_length() - 6))
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, memLevel=memory_level, strategy=strategy)
    stream = compressor.compress(data.tobytes()) + compressor.flush()
    return _LENGTH.pack(len(stream)) + stream


def pack_digits(digits: Array, radix: int) -> bytes:
    """Pack flat int32 `digits` in [0, radix) into almost exactly log2(radix) bits each.

    Each level merges the two halves of the words into words of the squared radix, then emits their low bytes until
    the radix fits 16 bits again.
    """
    if radix == 1:
        return b""
    levels, _, final_dtype, _ = _plan_levels(len(digits), radix)
    words, parts = digits, []
    for count, level_radix, byte_count in levels:
        words, half = words.astype(level_radix.dtype, copy=False), (count + 1) // 2
        merged = words[:half] * level_radix
        merged[: count - half] += words[half:]
        if byte_count:
            parts.append(merged.astype(f"<u{byte_count}").tobytes())
            merged >>= np.uint32(8 * byte_count)
        words = merged
    return b"".join([words.astype(final_dtype).tobytes(), *reversed(parts)])


def compute_packed_size(count: int, radix: int) -> int:
    """Return the number of bytes that `pack_digits` produces for `count` digits."""
    return 0 if radix == 1 else _plan_levels(count, radix)[3]


def unpack_digits(reader: Reader, count: int, radix: int) -> Array:
    """Invert `pack_digits`. Corrupt data gives arbitrary int32 values."""
    if radix == 1:
        return np.zeros(count, np.int32)
    levels, final_count, final_dtype, _ = _plan_levels(count, radix)
    words = reader.read_array(final_dtype, final_count)
    for level_count, level_radix, byte_count in reversed(levels):
        words, half = words.astype(level_radix.dtype, copy=False), len(words)
        if byte_count:
            words = words << np.uint32(8 * byte_count)
            words |= reader.read_array(f"<u{byte_count}", half).astype(np.uint32)
        split = np.empty(2 * half, words.dtype)
        high, low = split[:half], split[half:]
        np.floor_divide(words, level_radix, out=high)
        np.multiply(high, level_radix, out=low)
        np.subtract(words, low, out=low)
        words = split[:level_count]
    return words.astype(np.int32)


@lru_cache(maxsize=256)
def _plan_levels(count: int, radix: int) -> tuple[list[tuple[int, Any, int]], int, str, int]:
    """Return (word count, radix, bytes emitted per merged word) by level, the last words' count and dtype, the size."""
    levels, size = [], 0
    while count > _FINAL_WORD_COUNT:
        merged_radix, byte_count = radix * radix, 0
        while merged_radix > MAX_RADIX:
            merged_radix, byte_count = -(-merged_radix // 256), byte_count + 1
        # The radix has the narrowest type that holds a merged word, which sets the speed of the level.
        levels.append((count, np.min_scalar_type(radix * radix - 1).type(radix), byte_count))
        count, radix = (count + 1) // 2, merged_radix
        size += count * byte_count
    word_size = 1 if radix <= 256 else 2
    return levels, count, f"<u{word_size}", size + count * word_size


def split_digits(numbers: Array, radix: int, digit_count: int) -> Array:
    """Return the lowest digit of all unsigned `numbers`, then their next one, up to `digit_count`."""
    digits, divisor = np.empty((digit_count, len(numbers)), numbers.dtype), numbers.dtype.type(radix)
    digits[0] = numbers
    for digit, rest in pairwise(digits):
        np.floor_divide(digit, divisor, out=rest)
        digit -= rest * divisor
    return digits.ravel()


def compute_residues_size(count: int, bit_count: int) -> int:
    """Return the number of bytes that `pack_residues` produces for `count` residues."""
    return bit_count // 8 * count + bit_count % 8 * -(-count // 8)


def _list_field_widths(bit_count: int) -> list[int]:
    """Return the bit widths of the planes into which residues are split, from the least significant."""
    return [width for width in (32, 16, 8) if bit_count & width] + [1] * (bit_count % 8)


def pack_residues(residues: Array, bit_count: int) -> list[bytes]:
    """Pack the low `bit_count` bits of each integer in `residues`."""
    parts = []
    for width in _list_field_widths(bit_count):
        if width == 1:
            residues = residues.astype(np.uint8, copy=False)
        parts.append((np.packbits(residues & 1) if width == 1 else residues.astype(f"<u{width // 8}")).tobytes())
        residues = residues >> residues.dtype.type(width)
    return parts


def unpack_residues(reader: Reader, count: int, bit_count: int) -> Array:
    """Invert `pack_residues`, into the narrowest unsigned type that has `bit_count` bits."""
    planes = [reader.read_array(f"<u{width // 8}", count) for width in _list_field_widths(bit_count) if width > 1]
    high_bits = np.zeros(count, np.uint8)
    for plane in reversed([reader.read_array("u1", -(-count // 8)) for _ in range(bit_count % 8)]):
        high_bits += high_bits
        high_bits += np.unpackbits(plane, count=count)
    residues: Array = high_bits.astype(np.min_scalar_type((1 << bit_count) - 1), copy=False)
    for plane in reversed(planes):
        residues <<= residues.dtype.type(8 * plane.itemsize)
        residues |= plane
    return residues
