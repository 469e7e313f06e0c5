"""Exact sums of masked uploads: `(integers + mask with the next member - mask with the previous member) mod modulus`.

Each member reports an extent, from which `plan_format` chooses each segment's grid and modulus. The members form a
ring, so the masks cancel in the sum of all uploads. Segments with the same modulus form a group, which is masked and
packed as one array.

The modulus of a *checked* group fits the sum of uncorrelated members, so a sum can wrap. Each frame of such a group has
a masked linear checksum. For the frames whose checksum fails, the members send a *refinement*: the same integers modulo
a prime, which multiplies the range by the Chinese remainder theorem. See docs/share-codec.md.
"""

import hashlib
import math
import struct
from collections.abc import Iterable, Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec.fixed_point import (
    MAX_EXPONENT,
    MAX_INTEGER_BITS,
    MAX_MAGNITUDE,
    MIN_EXPONENT,
    FixedPoint,
    Segments,
    convert_to_fixed_point,
    narrow_integers,
)
from pushsum.codec.packing import (
    Reader,
    compute_residues_size,
    pack_digits,
    pack_residues,
    split_digits,
    unpack_digits,
    unpack_residues,
)
from pushsum.codec.random_bits import generate_random_words
from pushsum.errors import ProtocolError

# The first costs 1.6 bits a value, and holds the sum of 9 equal members. After both, 4,900 equal members cannot wrap.
REFINEMENT_PRIMES = (3, 67)
# No magnitude exceeds its segment's spread by more than this factor.
MAX_PEAK_RATIO = 14
# Half of a checked modulus, in standard deviations of the sum. About one stripe of 625,000 normal values in 5 wraps.
_RANGE_SIGMAS = 4.9
# The RMS of a sum over that of its correlated part, where that part is what makes it wrap.
_CORRELATED_RATIO = 1.25
_MIN_CHECKED_SIZE = 256
# An error is a multiple of the modulus, so each factor of 2 in that takes one of the checksum's 64 bits.
_MAX_CHECKED_MODULUS = 2**24
_FRAME_SIZE = 4096
# The temporary arrays of a part fit the CPU's cache, and are reused by the allocator without page faults.
_PART_SIZE = 32 * _FRAME_SIZE
_MAX_MODULUS_BITS = 63
_MAX_MODULUS = 2**_MAX_MODULUS_BITS
# The grid exponent, and a level: an index into _MAGNITUDE_LIMITS, plus _SPREAD_FLAG if it is no bound.
_EXTENT_ROW = struct.Struct("<hH")
_SPREAD_FLAG = 1 << 15
_SPREAD_UNITS_PER_STEP = 64
# The grid exponent, and the modulus as a significand and a left shift, plus _CHECKED_FLAG if a sum can wrap.
_FORMAT_ROW = struct.Struct("<hBB")
_CHECKED_FLAG = 1 << 7
# 0, and then floor(2 ** (index / 8)). Integer roots are identical on every machine.
_MAGNITUDE_LIMITS = np.array(
    [0, *(math.isqrt(math.isqrt(math.isqrt(1 << index))) for index in range(8 * MAX_INTEGER_BITS + 1))], np.int64
)
# Rejection sampling of a digit from 16 bits then discards less than a fifth of the words.
_MAX_RADIX_BITS = 14
_SHORT_MARGIN_BITS = 3


class _Group(NamedTuple):
    """Segments with the modulus `radix << low_bit_count`. A residue is packed as a digit and its low bits."""

    value_count: int
    radix: int
    low_bit_count: int = 0
    is_checked: bool = False
    segment_indexes: tuple[int, ...] = ()

    @property
    def modulus(self) -> int:
        return self.radix << self.low_bit_count

    @property
    def dtype(self) -> type[np.unsignedinteger[Any]]:
        """An unsigned type that holds the sum of two residues."""
        return np.uint16 if self.modulus <= 2**15 else np.uint32 if self.modulus <= 2**31 else np.uint64

    @property
    def checksum_count(self) -> int:
        return -(-self.value_count // _FRAME_SIZE) if self.is_checked else 0

    def split_parts(self) -> list[tuple[slice, "_Group"]]:
        """Return the ranges that are masked and packed separately, each with its format."""
        ranges = (slice(start, start + _PART_SIZE) for start in range(0, self.value_count, _PART_SIZE))
        return [(each, self._replace(value_count=min(_PART_SIZE, self.value_count - each.start))) for each in ranges]


def measure_extent(values: Float64Array | FixedPoint, bounds: Bounds) -> bytes:
    """Return the extent of `values`, with a bound for each short segment and a spread for each other one."""
    segments = Segments(bounds)
    integers, exponents, is_exact = _get_fixed_point(values, segments)
    peaks = np.where(is_exact, segments.compute_peaks(integers).astype(np.int64), _MAGNITUDE_LIMITS[-1])
    is_spread = (segments.lengths >= _MIN_CHECKED_SIZE) & (peaks < _MAX_CHECKED_MODULUS)
    spreads = np.maximum(segments.compute_rms(integers), peaks / MAX_PEAK_RATIO) * is_spread
    return _pack_extent(
        exponents, np.where(is_spread, _find_spread_levels(spreads), _MAGNITUDE_LIMITS.searchsorted(peaks))
    )


def build_spread_extent(exponents: Array, spreads: Array) -> bytes:
    """Return the extent of segments on the grids `2 ** exponents`, without measuring their values.

    A spread is in grid steps, and 0 only for an all-zero segment. It is the expected RMS, and at least the peak over
    MAX_PEAK_RATIO. Spreads and bounds are rounded up to powers of 2 ** (1 / 8).
    """
    return _pack_extent(exponents, _find_spread_levels(spreads))


def widen_extent(extent: bytes, bounds: Bounds) -> bytes:
    """Return an extent that also contains those of somewhat smaller or larger values. Short segments get more bits."""
    rows = []
    for (exponent, level), length in zip(_EXTENT_ROW.iter_unpack(extent), np.diff(bounds).tolist(), strict=True):
        bit_count = 1 if length >= _FRAME_SIZE else _SHORT_MARGIN_BITS
        # A spread keeps its grid, which is that of a projection. A level is an eighth of a bit.
        grid_bit_count, level_count = (0, 4 * bit_count) if level >= _SPREAD_FLAG else (bit_count, 16 * bit_count)
        has_margin = 0 < level % _SPREAD_FLAG < len(_MAGNITUDE_LIMITS) - level_count
        if has_margin and exponent - grid_bit_count >= MIN_EXPONENT:
            exponent, level = exponent - grid_bit_count, level + level_count
        rows.append(_EXTENT_ROW.pack(exponent, level))
    return b"".join(rows)


def contains_extent(outer: bytes, inner: bytes, bounds: Bounds) -> bool:
    """Return whether every format that is planned for the extent `outer` holds values with the extent `inner`."""
    pairs = zip(*(_parse_extent(each, len(bounds) - 1) for each in (outer, inner)), strict=True)
    return all(
        not limit or (is_spread == is_outer_spread and exponent >= grid and limit << (exponent - grid) <= outer_limit)
        for (grid, outer_limit, is_outer_spread), (exponent, limit, is_spread) in pairs
    )


def plan_format(extents: Sequence[bytes], bounds: Bounds, common_rms: Sequence[float] = ()) -> bytes | None:
    """Return a format with each segment's finest grid in `extents`, and a modulus for the sum.

    `common_rms` has, for the first segments, the expected RMS of the sum of the members' correlated parts.
    A segment whose modulus would exceed 2 ** 63 gets a coarser grid, to which the members round. Return None if a sum
    could exceed MAX_MAGNITUDE. Raise ProtocolError if an extent is malformed.
    """
    parsed_extents = [_parse_extent(extent, len(bounds) - 1) for extent in extents]
    rows = []
    for index in range(len(bounds) - 1):
        terms = [extent[index] for extent in parsed_extents if extent[index][1]]
        finest_exponent = min(terms)[0] if terms else 0
        limits: tuple[list[int], list[int]] = [], []
        for exponent, limit, is_spread in terms:
            limits[is_spread].append(limit << (exponent - finest_exponent))
        common_steps = (
            common_rms[index] * 2.0 ** -max(finest_exponent, -MAX_EXPONENT) if index < len(common_rms) else 0.0
        )
        value_count = bounds[index + 1] - bounds[index]
        significand, shift, is_checked = _choose_modulus(sum(limits[0]), limits[1], common_steps, value_count)
        excess_bit_count = max(0, ((significand << shift) - 1).bit_length() - _MAX_MODULUS_BITS)
        if excess_bit_count:
            # The spare bit holds the members' rounding.
            finest_exponent, significand, shift = finest_exponent + excess_bit_count + 1, 1, _MAX_MODULUS_BITS
        if not _is_valid_format(finest_exponent, significand << shift, is_checked):
            return None
        rows.append(_FORMAT_ROW.pack(finest_exponent, significand, shift + is_checked * _CHECKED_FLAG))
    return b"".join(rows)


def mask_values(values: Float64Array, bounds: Bounds, batch_format: bytes, seeds: tuple[bytes, bytes]) -> bytes:
    """Return the upload of `values` for a batch that needs no refinement, because all of its extents are bounds."""
    return MaskedUpload(values, bounds, batch_format, seeds).encode()


def read_grid_exponents(batch_format: bytes, bounds: Bounds) -> Array:
    """Return the exponent of each segment's grid. Raise ProtocolError if `batch_format` is malformed."""
    return _parse_format(batch_format, Segments(bounds))[0]


class MaskedUpload:
    """One member's integers, on the grids of one batch."""

    def __init__(
        self, values: Float64Array | FixedPoint, bounds: Bounds, batch_format: bytes, seeds: tuple[bytes, bytes]
    ) -> None:
        """`seeds` are from `MaskKeys.derive_seeds`, and must mask only one array.

        Raise ProtocolError if `batch_format` is malformed or cannot hold `values`.
        """
        segments = Segments(bounds)
        exponents, groups = _parse_format(batch_format, segments)
        integers = _convert_to_grid(_get_fixed_point(values, segments), segments, exponents, groups)
        self._seeds = [seed + hashlib.sha256(batch_format).digest() for seed in seeds]
        self._groups = [(group, segments.gather_values(integers, group.segment_indexes)) for group in groups]

    def encode(self) -> bytes:
        parts = []
        for index, (group, integers) in enumerate(self._groups):
            for span, part in group.split_parts():
                parts += self._mask_integers(integers[span], part, b"upload %d %d" % (index, span.start))
        return b"".join(parts)

    def encode_refinement(self, refinement_index: int, frame_bitmap: bytes) -> bytes:
        """Return the masked frames of `MaskedSum.find_wrapped_frames`. Raise ProtocolError if that is malformed."""
        checked = [integers for group, integers in self._groups if group.is_checked]
        selections = _select_frames(frame_bitmap, map(len, checked))
        elements = np.concatenate([each[selection] for each, selection in zip(checked, selections, strict=True)])
        group = _Group(len(elements), REFINEMENT_PRIMES[refinement_index])
        label = b"refinement %d " % refinement_index + frame_bitmap
        return b"".join(self._mask_integers(elements % group.radix, group, label))

    def _mask_integers(self, integers: Array, group: _Group, label: bytes) -> list[bytes]:
        (added, added_words), (subtracted, subtracted_words) = (
            _generate_masks(seed + label, group) for seed in self._seeds
        )
        checksums = b""
        if group.is_checked:
            checksums = (_compute_checksums(integers) + added_words - subtracted_words).astype("<u8").tobytes()
            integers = integers.astype(np.int32, copy=False) if group.modulus >= 2**15 else integers
            integers = integers - integers // group.modulus * group.modulus
        residues = _wrap_negatives(integers.astype(group.dtype), group)
        _add_residues(residues, _wrap_negatives(added - subtracted, group), group)
        digits = pack_digits(residues >> group.dtype(group.low_bit_count), group.radix)
        return [digits, *pack_residues(residues, group.low_bit_count), checksums]


class MaskedSum:
    """The running sum of one batch's uploads."""

    def __init__(self, bounds: Bounds, batch_format: bytes) -> None:
        """Raise ProtocolError if `batch_format` is malformed."""
        self._segments = Segments(bounds)
        self._exponents, self._groups = _parse_format(batch_format, self._segments)
        self._totals: list[Array] = [np.zeros(group.value_count, group.dtype) for group in self._groups]
        self._checksums: list[Array] = [np.zeros(group.checksum_count, np.uint64) for group in self._groups]
        # Once all uploads are added: each group's sum, as far as the finished refinements determine it.
        self._integers: list[Array] = []
        self.refinement_count = 0
        # For the open refinement: which values of each checked group it has, and the sum of their residues.
        self._selections: list[Array] = []
        self._refinement_total: Array = np.empty(0, np.uint16)

    def add_upload(self, data: Buffer) -> None:
        """Add a result of `MaskedUpload.encode`. If it is malformed, raise ProtocolError and change nothing."""
        reader = Reader(data)
        parts = [
            (index, span, _read_residues(reader, part), reader.read_array("<u8", part.checksum_count))
            for index, group in enumerate(self._groups)
            for span, part in group.split_parts()
        ]
        reader.check_exhausted()
        for index, span, residues, checksums in parts:
            _add_residues(self._totals[index][span], residues, self._groups[index])
            self._checksums[index][span.start // _FRAME_SIZE : span.stop // _FRAME_SIZE] += checksums
        self._integers = []

    def find_wrapped_frames(self) -> bytes:
        """Return a bitmap of the frames that need a refinement, or b"" if the sum is exact.

        Call it after the uploads of all members, and again after their refinements for each such bitmap.
        """
        checked = [each for each in zip(self._get_integers(), self._checksums, strict=True) if len(each[1])]
        is_wrapped = [_compute_checksums(integers) != checksums for integers, checksums in checked]
        if not any(each.any() for each in is_wrapped):
            return b""
        frame_bitmap = np.packbits(np.concatenate(is_wrapped)).tobytes()
        self._selections = _select_frames(frame_bitmap, (len(integers) for integers, _ in checked))
        self._refinement_total = np.zeros(sum(map(np.count_nonzero, self._selections)), np.uint16)
        return frame_bitmap

    def add_refinement(self, data: Buffer) -> None:
        """Add a result of `MaskedUpload.encode_refinement`, or raise ProtocolError if it is malformed."""
        reader, group = Reader(data), _Group(len(self._refinement_total), REFINEMENT_PRIMES[self.refinement_count])
        _add_residues(self._refinement_total, _read_residues(reader, group), group)
        reader.check_exhausted()

    def compute_values(self) -> Float64Array:
        """Return the sum of the members' values, once `find_wrapped_frames` has returned b"".

        The sum is exact if float64 can represent it, as it can up to 2 ** 53 grid steps. Otherwise it is rounded once.
        """
        return self._segments.scale_groups(
            [(group.segment_indexes, each) for group, each in zip(self._groups, self._get_integers(), strict=True)],
            np.ldexp(1.0, self._exponents),
        )

    def _get_integers(self) -> list[Array]:
        if not self._integers:
            for total, group in zip(self._totals, self._groups, strict=True):
                offsets = (total > group.dtype(group.modulus // 2)).astype(group.dtype) * group.dtype(group.modulus)
                self._integers.append((total - offsets).view(f"i{total.itemsize}"))
        if self._selections:
            self._apply_refinement()
        return self._integers

    def _apply_refinement(self) -> None:
        """Replace each selected sum by the integer nearest to 0 that also has the refinement's residue."""
        prime, offset = REFINEMENT_PRIMES[self.refinement_count], 0
        indexes = [index for index, group in enumerate(self._groups) if group.is_checked]
        for index, selection in zip(indexes, self._selections, strict=True):
            modulus = self._groups[index].modulus * math.prod(REFINEMENT_PRIMES[: self.refinement_count])
            integers = self._integers[index] = self._integers[index].astype(np.int64)
            known = integers[selection]
            differences = self._refinement_total[offset : offset + len(known)] - known
            wrap_counts = (differences * pow(modulus, -1, prime) + prime // 2) % prime - prime // 2
            integers[selection] = known + modulus * wrap_counts
            offset += len(known)
        self._selections, self.refinement_count = [], self.refinement_count + 1


def _find_spread_levels(spreads: Array) -> Array:
    levels: Array = _MAGNITUDE_LIMITS.searchsorted(np.ceil(spreads * _SPREAD_UNITS_PER_STEP).astype(np.int64))
    return levels + _SPREAD_FLAG


def _pack_extent(exponents: Array, levels: Array) -> bytes:
    return b"".join(map(_EXTENT_ROW.pack, exponents.tolist(), levels.tolist()))


def _choose_modulus(bound: int, spreads: Sequence[int], common_steps: float, value_count: int) -> tuple[int, int, bool]:
    """Return the significand and shift of a segment's modulus, and whether the sum can wrap."""
    limit = bound + MAX_PEAK_RATIO * sum(spreads) // _SPREAD_UNITS_PER_STEP
    if is_checked := bool(spreads) and limit < _MAX_CHECKED_MODULUS // 2:
        correlated_spread = min(_CORRELATED_RATIO * common_steps * _SPREAD_UNITS_PER_STEP, sum(spreads))
        spread = max(math.hypot(*spreads), correlated_spread)
        limit = bound + math.ceil(_RANGE_SIGMAS * spread / _SPREAD_UNITS_PER_STEP)
    # The modulus is the smallest number above 2 * limit that has the chosen precision.
    shift = max(0, (2 * limit).bit_length() - _choose_precision_bits(value_count))
    significand = (2 * limit >> shift) + 1
    return significand + (is_checked and significand % REFINEMENT_PRIMES[0] == 0), shift, is_checked


def _choose_precision_bits(value_count: int) -> int:
    """Return the significant bits of a segment's modulus. Short segments get fewer, so that they share groups."""
    return 6 if value_count >= _FRAME_SIZE else 4 if value_count >= _MIN_CHECKED_SIZE else 1


def _unpack_rows(data: bytes, layout: struct.Struct, row_count: int, name: str) -> list[tuple[int, ...]]:
    if len(data) != row_count * layout.size:
        raise ProtocolError(f"expected {name} of {row_count * layout.size} bytes, got {len(data)}")
    return list(layout.iter_unpack(data))


def _parse_extent(extent: bytes, segment_count: int) -> list[tuple[int, int, bool]]:
    """Return each segment's grid exponent, its bound or spread, and whether that is a spread."""
    rows = []
    for exponent, level in _unpack_rows(extent, _EXTENT_ROW, segment_count, "an extent"):
        if not MIN_EXPONENT <= exponent <= MAX_EXPONENT or level % _SPREAD_FLAG >= len(_MAGNITUDE_LIMITS):
            raise ProtocolError(f"an extent is out of range: exponent {exponent}, level {level}")
        rows.append((exponent, _MAGNITUDE_LIMITS.item(level % _SPREAD_FLAG), level >= _SPREAD_FLAG))
    return rows


def _is_valid_format(exponent: int, modulus: int, is_checked: bool) -> bool:
    max_factor = math.prod(REFINEMENT_PRIMES) if is_checked else 1
    return (
        MIN_EXPONENT <= exponent <= MAX_EXPONENT
        and 1 + is_checked <= modulus <= (_MAX_CHECKED_MODULUS if is_checked else _MAX_MODULUS)
        and math.gcd(modulus, max_factor) == 1
        and modulus * max_factor // 2 * math.ldexp(1.0, exponent) <= MAX_MAGNITUDE
    )


def _parse_format(batch_format: bytes, segments: Segments) -> tuple[Array, list[_Group]]:
    """Return the segments' grid exponents, and a group for each distinct modulus except 1, that of all zeros."""
    exponents = []
    indexes_by_modulus: dict[tuple[int, bool], list[int]] = {}
    for index, row in enumerate(_unpack_rows(batch_format, _FORMAT_ROW, len(segments), "a batch format")):
        exponent, modulus, is_checked = row[0], row[1] << row[2] % _CHECKED_FLAG, row[2] >= _CHECKED_FLAG
        if not _is_valid_format(exponent, modulus, is_checked):
            raise ProtocolError(f"batch_format is out of range: exponent {exponent}, modulus {modulus}")
        exponents.append(exponent)
        if modulus > 1 and segments.lengths[index]:
            indexes_by_modulus.setdefault((modulus, is_checked), []).append(index)
    groups = []
    for (modulus, is_checked), indexes in indexes_by_modulus.items():
        low_bit_count = (modulus & -modulus).bit_length() - 1
        if modulus.bit_count() > 1:
            # Whole bytes are packed faster than bit planes.
            low_bit_count = min(low_bit_count, 8 * max(0, -(-(modulus.bit_length() - _MAX_RADIX_BITS) // 8)))
        radix = modulus >> low_bit_count
        groups.append(_Group(segments.count_values(indexes), radix, low_bit_count, is_checked, tuple(indexes)))
    return np.array(exponents, np.int32), groups


def _get_fixed_point(values: Float64Array | FixedPoint, segments: Segments) -> FixedPoint:
    if isinstance(values, FixedPoint):
        return values
    if not np.isfinite(values).all():
        raise ProtocolError("the values of an upload must be finite")
    return convert_to_fixed_point(values, segments)


def _convert_to_grid(values: FixedPoint, segments: Segments, exponents: Array, groups: list[_Group]) -> Array:
    """Return `values` in steps of `2 ** exponents`, or raise ProtocolError if `groups` cannot hold them.

    Only the largest modulus permits rounding. That is upward, so it is equal in every retry.
    """
    limits = {index: 2**31 if each.is_checked else each.modulus for each in groups for index in each.segment_indexes}
    peaks = segments.compute_peaks(values.integers)
    shifts = np.where(peaks, values.exponents - exponents, 0)
    for index, (peak, shift) in enumerate(zip(peaks.tolist(), shifts.tolist(), strict=True)):
        limit = limits.get(index, 1)
        if (shift < 0 or not values.is_exact[index]) and limit < _MAX_MODULUS:
            raise ProtocolError(f"segment {index} is not on the grid of batch_format")
        if 2 * (peak << shift if shift >= 0 else -(-peak >> -shift)) >= limit:
            raise ProtocolError(f"the modulus of segment {index} cannot hold its peak of {peak} << {shift} steps")
    if not shifts.any():
        return values.integers
    integers = values.integers.astype(np.int64)
    for index in np.flatnonzero(shifts).tolist():
        segment, shift = segments.gather_values(integers, [index]), int(shifts[index])
        segment[:] = segment << shift if shift > 0 else -(-segment >> min(-shift, _MAX_MODULUS_BITS))
    return narrow_integers(integers)


@cache
def _get_checksum_weights() -> Array:
    """They are odd, so a single wrap in a frame always changes its checksum."""
    weights: Array = generate_random_words("checksum", 4 * _FRAME_SIZE).view("<i8") | 1
    return weights


def _compute_checksums(integers: Array) -> Array:
    """Return each frame's weighted sum modulo 2 ** 64."""
    weights, rest_count = _get_checksum_weights(), len(integers) % _FRAME_SIZE
    frames, rest = np.split(integers, [len(integers) - rest_count])
    sums = np.einsum("ij,j->i", frames.reshape(-1, _FRAME_SIZE), weights)
    checksums: Array = np.append(sums, np.einsum("j,j", rest, weights[:rest_count])) if rest_count else sums
    return checksums.view(np.uint64)


def _select_frames(frame_bitmap: bytes, value_counts: Iterable[int]) -> list[Array]:
    """Return, for each checked group, which of its values are in the frames of `frame_bitmap`."""
    flags, offset, selections = np.unpackbits(np.frombuffer(frame_bitmap, np.uint8)).view(np.bool_), 0, []
    for value_count in value_counts:
        frame_count = -(-value_count // _FRAME_SIZE)
        selections.append(flags[offset : offset + frame_count].repeat(_FRAME_SIZE)[:value_count])
        offset += frame_count
    if len(frame_bitmap) != -(-offset // 8) or not flags[:offset].any():
        raise ProtocolError(f"frame_bitmap must select some of {offset} frames, and has {len(frame_bitmap)} bytes")
    return selections


def _generate_masks(seed: bytes, group: _Group) -> tuple[Array, Array]:
    """Return uniform residues and checksum words from the SHAKE-128 output for `seed`, without modulo bias."""
    prefix_size_bytes = 8 * group.checksum_count + compute_residues_size(group.value_count, group.low_bit_count)
    # A word gives a number of `digit_count` digits. The stream costs more than splitting that.
    digit_count = max(each for each in range(1, _MAX_RADIX_BITS + 1) if group.radix**each <= 2**_MAX_RADIX_BITS)
    count, radix = -(-group.value_count // digit_count), group.radix**digit_count
    words_per_number = 2**16 // radix
    max_word = words_per_number * radix - 1
    # The margin is over 7 standard deviations. A retry extends the same stream, so the margin affects no result.
    word_count = count * 2**16 // (max_word + 1) + 4 * math.isqrt(count) + 8 if radix > 1 else 0
    while True:
        stream = hashlib.shake_128(seed).digest(prefix_size_bytes + 2 * word_count)
        reader, words = Reader(stream), np.frombuffer(stream, "<u2", offset=prefix_size_bytes)
        checksum_words = reader.read_array("<u8", group.checksum_count)
        if radix == 1:
            residues = unpack_residues(reader, group.value_count, group.low_bit_count)
            return residues.astype(group.dtype, copy=False), checksum_words
        rejected_indexes, spare_words = np.flatnonzero(words[:count] > max_word), words[count:]
        if len(spare_words := spare_words[spare_words <= max_word]) >= len(rejected_indexes):
            numbers = words[:count] // np.uint16(words_per_number)
            numbers[rejected_indexes] = spare_words[: len(rejected_indexes)] // np.uint16(words_per_number)
            digits = split_digits(numbers, group.radix, digit_count)[: group.value_count]
            return _append_low_bits(digits, reader, group), checksum_words
        word_count *= 2


def _read_residues(reader: Reader, group: _Group) -> Array:
    digits = unpack_digits(reader, group.value_count, group.radix).view(np.uint32)
    if (max_digit := digits.max(initial=0)) >= group.radix:
        raise ProtocolError(f"expected digits below {group.radix} in an upload, got {max_digit}")
    return _append_low_bits(digits, reader, group)


def _append_low_bits(digits: Array, reader: Reader, group: _Group) -> Array:
    residues: Array = digits.astype(group.dtype, copy=False)
    if group.low_bit_count:
        residues <<= group.dtype(group.low_bit_count)
        residues |= unpack_residues(reader, group.value_count, group.low_bit_count)
    return residues


def _wrap_negatives(integers: Array, group: _Group) -> Array:
    """Add the modulus in place to those unsigned `integers` that are negative in two's complement, and return them."""
    np.minimum(integers, integers + group.dtype(group.modulus), out=integers)
    return integers


def _add_residues(total: Array, residues: Array, group: _Group) -> None:
    total += residues
    # Below the modulus, the unsigned difference wraps to a larger number.
    np.minimum(total, total - group.dtype(group.modulus), out=total)
