"""A fast entropy code for integers that are nearly normal. See docs/share-codec.md.

When the points of the plane are ranked by their norm, the rank of a pair of normal values is geometric, and a Rice code
is nearly optimal for that. Unlike a Huffman code, it needs only whole-array operations.
"""

import math
import struct
from functools import cache

import numpy as np

from pushsum.base.arrays import Array
from pushsum.codec.packing import Reader
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_max_magnitude

# Low bits of each index, low bits of each rank, bytes of unary codes.
_HEADER = struct.Struct("<BBI")
_MAX_LOW_BIT_COUNT = 24
_RANK_BIT_COUNT = 16
# Of a quotient's magnitude. More would spread the lookups over more cache lines.
_QUOTIENT_BIT_COUNT = 6
_SAMPLE_COUNT = 8192
# In bits a value above the entropy: about what `encode_integers` needs, plus the error of the sample.
_MAX_REDUNDANCY = 0.065
# If the sample alone exceeds that by this much, the other values are not ranked.
_SAMPLE_MARGIN = 0.04
# A higher ratio of the largest magnitude to the RMS shows heavy tails, before any rank is computed.
_MAX_PEAK_RATIO = 8


def encode_rice(indexes: Array) -> list[bytes] | None:
    """Encode int16 or int32 `indexes`, or return None if they are too few or too far from normal for this code."""
    if len(indexes) < _SAMPLE_COUNT:
        return None
    # An odd stride does not lock onto the columns of a matrix whose width is a power of two.
    sample = indexes[:: len(indexes) // _SAMPLE_COUNT | 1].astype(np.int32)
    peak, rms = int(compute_max_magnitude(indexes)), math.sqrt(np.square(sample, dtype=np.float64).mean())
    if peak > _MAX_PEAK_RATIO * rms:
        return None
    low_bit_count = max(0, peak.bit_length() - _QUOTIENT_BIT_COUNT)
    max_bits_per_value = _estimate_entropy(sample, rms) + _MAX_REDUNDANCY - low_bit_count
    sample_ranks = _rank_pairs(sample, low_bit_count)
    if _count_code_bits(sample_ranks) > (max_bits_per_value + _SAMPLE_MARGIN) * len(sample):
        return None
    ranks = _rank_pairs(indexes, low_bit_count)
    rice_bit_count = _choose_rice_bit_count(ranks)
    ends = np.cumsum((ranks >> rice_bit_count).astype(np.intp) + 1)
    if rice_bit_count * len(ranks) + int(ends[-1]) > max_bits_per_value * len(indexes):
        return None
    unary_bits = np.zeros(ends[-1] + 1, np.bool_)
    unary_bits[ends] = True
    unary_codes = np.packbits(unary_bits[1:]).tobytes()
    header = _HEADER.pack(low_bit_count, rice_bit_count, len(unary_codes))
    return [header, unary_codes, *_pack_low_bits(ranks, rice_bit_count), *_pack_low_bits(indexes, low_bit_count)]


def decode_rice(reader: Reader, count: int) -> Array:
    """Invert `encode_rice`. Corrupt data raises ProtocolError or gives arbitrary integers that fit int32."""
    low_bit_count, rice_bit_count, unary_size_bytes = reader.read_struct(_HEADER)
    if low_bit_count > _MAX_LOW_BIT_COUNT or rice_bit_count >= _RANK_BIT_COUNT:
        raise ProtocolError(f"a Rice code's bit counts of {low_bit_count} and {rice_bit_count} are out of range")
    # No code is larger than its int32 indexes. The limit bounds the memory of the unpacked bits.
    if unary_size_bytes > 4 * count:
        raise ProtocolError(f"expected at most {4 * count} bytes of unary codes, got {unary_size_bytes}")
    unary_bits, pair_count = np.unpackbits(reader.read_array("u1", unary_size_bytes)).view(np.bool_), (count + 1) // 2
    if (code_count := np.count_nonzero(unary_bits)) != pair_count:
        raise ProtocolError(f"expected {pair_count} unary codes, got {code_count}")
    ends = np.flatnonzero(unary_bits).astype(np.uint16)
    ranks = np.concatenate([ends[:1], ends[1:] - ends[:-1] - np.uint16(1)])
    _append_low_bits(reader, ranks, rice_bit_count)
    quotients = _build_rank_tables()[0].take(ranks, mode="wrap").view(np.int8)[:count]
    indexes: Array = quotients.astype(np.int16 if low_bit_count <= 8 else np.int32)
    _append_low_bits(reader, indexes, low_bit_count)
    return indexes


def _rank_pairs(indexes: Array, low_bit_count: int) -> Array:
    quotients = np.zeros(len(indexes) + len(indexes) % 2, np.int8)
    quotients[: len(indexes)] = indexes >> low_bit_count if low_bit_count else indexes
    ranks: Array = _build_rank_tables()[1].take(quotients.view("<u2"), mode="wrap")
    return ranks


def _choose_rice_bit_count(ranks: Array) -> int:
    """Return the best parameter for a geometric distribution. The factor is the logarithm of the golden ratio."""
    return int(0.4812 * (ranks[:: len(ranks) // _SAMPLE_COUNT | 1].mean() + 0.5)).bit_length()


def _count_code_bits(ranks: Array) -> int:
    rice_bit_count = _choose_rice_bit_count(ranks)
    return (rice_bit_count + 1) * len(ranks) + int((ranks >> rice_bit_count).sum())


def _estimate_entropy(sample: Array, rms: float) -> float:
    """Return the bits a value, from a histogram whose bins are an eighth of `rms` wide."""
    bin_width = max(1, int(rms / 8))
    counts = np.bincount((sample - sample.min()) // bin_width)
    probabilities = counts[counts > 0] / len(sample)
    return math.log2(bin_width) - float((probabilities * np.log2(probabilities)).sum())


def _pack_low_bits(integers: Array, bit_count: int) -> list[bytes]:
    """Return the low bits from the highest down: a bit plane for each bit of a partial byte, then byte planes."""
    parts = []
    for shift in reversed(range(0, bit_count, 8)):
        plane, width = (integers >> shift if shift else integers).astype(np.uint8), bit_count - shift
        if width >= 8:
            parts.append(plane.tobytes())
        else:
            parts += [np.packbits(plane & (1 << bit)).tobytes() for bit in reversed(range(width))]
    return parts


def _append_low_bits(reader: Reader, integers: Array, bit_count: int) -> None:
    """Shift the output of `_pack_low_bits` into `integers`, in place."""
    count = len(integers)
    for shift in reversed(range(0, bit_count, 8)):
        width = min(8, bit_count - shift)
        plane = reader.read_array("u1", count) if width == 8 else np.zeros(count, np.uint8)
        for _ in range(width % 8):
            plane += plane
            plane |= np.unpackbits(reader.read_array("u1", (count + 7) // 8), count=count)
        integers *= 1 << width
        integers |= plane


@cache
def _build_rank_tables() -> tuple[Array, Array]:
    """Return the pair of each rank and the rank of each pair. A pair is two int8, read as a little-endian u16."""
    squared_norms = np.square(np.arange(1 << _RANK_BIT_COUNT, dtype="<u2").view(np.int8), dtype=np.int32)
    pairs = np.argsort((squared_norms[::2] + squared_norms[1::2]).astype(np.uint16), kind="stable").astype("<u2")
    return pairs, np.argsort(pairs, kind="stable").astype(np.uint16)
