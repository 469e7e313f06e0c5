"""Fractions of entries, which only `mixing="pairs"` creates.

An entry is cut into UNIT_COUNT equal units, and a part is a range of them. Parts therefore add and overlap as labels
do, and no rule for sums, doubts or copies of a disk has a case for fractions.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from pushsum.errors import ProtocolError

UNIT_COUNT = 2**48
# Exclusive upper bounds.
AUTHOR_ID_LIMIT = 2**63
LABEL_LIMIT = 2**62
_ROW = struct.Struct("<5Q")


class Part(NamedTuple):
    """The units from `low` up to `high` of one author's labels from `start` up to `stop`."""

    author_id: int
    start: int
    stop: int
    low: int = 0
    high: int = UNIT_COUNT

    @property
    def fraction(self) -> float:
        return (self.high - self.low) / UNIT_COUNT

    @property
    def is_whole(self) -> bool:
        return self.high - self.low == UNIT_COUNT

    def scale_weight(self, weight_units: int) -> int:
        """Return this part of an entry's `weight_units`. The parts of an entry add up to its weight exactly."""
        return weight_units * self.high // UNIT_COUNT - weight_units * self.low // UNIT_COUNT

    def overlaps(self, other: "Part") -> bool:
        has_common_label = self.author_id == other.author_id and self.start < other.stop and other.start < self.stop
        return has_common_label and self.low < other.high and other.low < self.high

    def check_ranges(self) -> None:
        has_labels = 0 <= self.author_id < AUTHOR_ID_LIMIT and 0 <= self.start < self.stop <= LABEL_LIMIT
        if not (has_labels and 0 <= self.low < self.high <= UNIT_COUNT):
            raise ProtocolError(f"expected start < stop <= 2**62 and low < high <= 2**48, got {self}")


def decode_parts(data: bytes) -> list[Part]:
    return list(map(Part._make, _ROW.iter_unpack(data)))


def encode_parts(parts: Iterable[Part]) -> bytes:
    return b"".join([_ROW.pack(*part) for part in parts])


def merge_parts(parts: Iterable[Part]) -> list[Part]:
    """Return `parts` sorted, with those that have equal labels and overlapping or adjacent units united."""
    merged: list[Part] = []
    for part in sorted(parts):
        if merged and merged[-1][:3] == part[:3] and part.low <= merged[-1].high:
            merged[-1] = merged[-1]._replace(high=max(merged[-1].high, part.high))
        else:
            merged.append(part)
    return merged


def find_author_parts(data: bytes, author_id: int) -> list[Part]:
    """Return the parts of `author_id` in the sorted `data`, by binary search."""

    def find_offset(value: int) -> int:
        offsets = range(0, len(data), _ROW.size)
        return _ROW.size * bisect_left(offsets, value, key=lambda offset: _ROW.unpack_from(data, offset)[0])

    return decode_parts(data[find_offset(author_id) : find_offset(author_id + 1)])


def has_overlapping_parts(first: bytes, second: bytes) -> bool:
    """Return whether any part in the sorted `first` overlaps one in the sorted `second`."""
    smaller, larger = sorted((first, second), key=len)
    return any(
        part.overlaps(other) for part in decode_parts(smaller) for other in find_author_parts(larger, part.author_id)
    )


def subtract_parts(part: Part, others: Iterable[Part]) -> list[Part]:
    """Return what remains of `part` without the units of those `others` that have all of its labels."""
    covering = (each for each in others if each.overlaps(part) and each.start <= part.start and part.stop <= each.stop)
    remaining, low = [], part.low
    for other in sorted(covering, key=lambda each: each.low):
        if low < other.low:
            remaining.append(part._replace(low=low, high=other.low))
        low = max(low, other.high)
    return [*remaining, part._replace(low=low)] if low < part.high else remaining


def check_parts(data: bytes) -> None:
    """Raise ProtocolError unless `data` has sorted and merged parts, none of which is a whole entry."""
    if len(data) % _ROW.size:
        raise ProtocolError(f"the size of a manifest's parts must be a multiple of {_ROW.size} bytes, got {len(data)}")
    parts = decode_parts(data)
    for part in parts:
        part.check_ranges()
    is_ordered = all((*part[:3], part.high) < following[:4] for part, following in pairwise(parts))
    if not is_ordered or any(part.is_whole for part in parts):
        raise ProtocolError("a manifest's parts must be sorted and merged, and none may be a whole entry")
