"""Entropy coding of small integers, for a receiver that has no side information.

Each index is split by its frame's divisor into a quotient and a nearly uniform remainder. Remainders are
packed as they are. Quotients take four bits, and pairs of them are Huffman-coded, which halves both zlib's time and
the rounding loss of a prefix code. A quotient that does not fit is stored separately. See docs/share-codec.md.
"""

import struct
import zlib
from functools import lru_cache
from itertools import pairwise

import numpy as np

from pushsum.base.arrays import Array
from pushsum.codec.packing import MAX_RADIX, Reader, compress_bytes, pack_digits, unpack_digits
from pushsum.errors import ProtocolError

MAX_INTEGER = 2**29
BLOCK_SIZE = 256
# Smaller frames fit the cache better, but NumPy's cost for each call outweighs that.
MAX_FRAME_SIZE = 1 << 18
_DIVISOR = struct.Struct("<I")
_BIAS = 7
_ESCAPE = 15
_SAMPLE_COUNT = 512
# The divisor brings the 90th percentile of the magnitudes down to this quotient.
_TYPICAL_QUOTIENT = 4


def count_blocks(size: int) -> int:
    return -(-size // BLOCK_SIZE)


@lru_cache(maxsize=128)
def split_frames(size: int) -> list[tuple[int, int]]:
    """Return the (start, end) of cache-sized frames of nearly equal length. They start at multiples of BLOCK_SIZE."""
    frame_count, block_count = -(-size // MAX_FRAME_SIZE), count_blocks(size)
    return list(pairwise([*(block_count * index // frame_count * BLOCK_SIZE for index in range(frame_count)), size]))


def encode_integers(indexes: Array) -> list[bytes]:
    """Encode int32 `indexes`, whose magnitudes are at most MAX_INTEGER."""
    # An odd stride does not lock onto the columns of a matrix whose width is a power of two.
    sample = np.sort(np.abs(indexes[:: len(indexes) // _SAMPLE_COUNT | 1]))
    divisor = min(MAX_RADIX, max(1, -(-int(sample[len(sample) * 9 // 10]) // _TYPICAL_QUOTIENT)))
    quotients, remainders = indexes, b""
    if divisor > 1:
        shifted = indexes + divisor // 2
        quotients = shifted // divisor
        shifted -= quotients * divisor
        remainders = pack_digits(shifted, divisor)
    half = (len(indexes) + 1) // 2
    symbols = np.zeros(2 * half, np.uint8)
    symbols[: len(indexes)] = (quotients + _BIAS).view(np.uint32).clip(0, _ESCAPE)
    outliers = quotients[np.flatnonzero(symbols == _ESCAPE)]
    zigzag = (outliers << 1) ^ (outliers >> 31)
    # A Huffman code spends at least one bit on a pair of zeros; run lengths do not.
    is_sparse = sample[len(sample) * 19 // 20] == 0
    return [
        _DIVISOR.pack(divisor),
        compress_bytes(symbols[:half] * 16 + symbols[half:], zlib.Z_RLE if is_sparse else zlib.Z_HUFFMAN_ONLY),
        compress_bytes(zigzag.view(np.uint8).reshape(-1, 4).T, zlib.Z_RLE),
        remainders,
    ]


def decode_integers(reader: Reader, count: int) -> Array:
    (divisor,) = reader.read_struct(_DIVISOR)
    if not 1 <= divisor <= MAX_RADIX:
        raise ProtocolError(f"expected a divisor between 1 and {MAX_RADIX}, got {divisor}")
    pairs = reader.read_compressed((count + 1) // 2)
    symbols = np.concatenate([pairs // 16, pairs & 15])[:count]
    indexes = symbols.astype(np.int32)
    indexes -= _BIAS
    escapes = np.flatnonzero(symbols == _ESCAPE)
    zigzag = reader.read_compressed(4 * len(escapes)).reshape(4, -1).T.flatten().view("<u4")
    indexes[escapes] = ((zigzag >> 1) ^ -(zigzag & 1)).view(np.int32)
    if divisor > 1:
        indexes *= divisor
        indexes += unpack_digits(reader, count, divisor)
        indexes -= divisor // 2
    return indexes
