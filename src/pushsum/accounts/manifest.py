"""Sets of labels in a canonical encoding, so that equal sets have equal bytes."""

import struct
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise, starmap
from typing import Self
from weakref import WeakValueDictionary

import numpy as np
import xxhash

from pushsum.accounts.parts import (
    AUTHOR_ID_LIMIT,
    LABEL_LIMIT,
    Part,
    check_parts,
    decode_parts,
    encode_parts,
    find_author_parts,
    has_overlapping_parts,
    merge_parts,
    subtract_parts,
)
from pushsum.base.arrays import Array
from pushsum.errors import ProtocolError

_ROW = struct.Struct("<QQQ")
# Up to this size, a Python loop is faster than the NumPy calls.
_MAX_LOOP_SIZE_BYTES = 48 * _ROW.size
# A binary search for one row takes as long as sorting this many.
_MIN_SEARCH_RATIO = 64
_MIN_SHARED_SIZE_BYTES = 512 * _ROW.size
# By the digest of `data`.
_LARGE_MANIFESTS: WeakValueDictionary[bytes, "Manifest"] = WeakValueDictionary()


@dataclass(frozen=True)
class Manifest:
    """A set of (author_id, label) pairs.

    `data` has a row of three little-endian u64, (author_id, start, stop), for each half-open range of labels. Rows are
    sorted, and one author's ranges are nonempty, disjoint and not adjacent.
    """

    data: bytes = field(default=b"", metadata={"row_size_bytes": _ROW.size})
    # The entries of which the set has only some units, from `encode_parts`. A complete entry moves to `data`.
    parts: bytes = b""

    def __post_init__(self) -> None:
        """Share large rows with an equal manifest, as those of all stripes usually are. A snapshot has them once."""
        if len(self.data) >= _MIN_SHARED_SIZE_BYTES:
            first = _LARGE_MANIFESTS.setdefault(xxhash.xxh3_128_digest(self.data), self)
            if first is not self:
                vars(self).update(data=first.data, _first=first)

    @classmethod
    def from_parts(cls, parts: Iterable[Part], data: bytes = b"") -> Self:
        """Return the union of `parts` and of the rows in `data`."""
        merged = merge_parts(parts)
        data += b"".join([_ROW.pack(*part[:3]) for part in merged if part.is_whole])
        return cls._from_union(data, encode_parts(part for part in merged if not part.is_whole))

    @classmethod
    def from_range(cls, author_id: int, start: int, stop: int) -> Self:
        """Return the labels of `author_id` in [start, stop), which is the empty set if `start` equals `stop`."""
        if not (0 <= author_id < AUTHOR_ID_LIMIT and 0 <= start <= stop <= LABEL_LIMIT):
            raise ValueError(
                f"expected 0 <= author_id < 2**63 and 0 <= start <= stop <= 2**62, got {author_id}, {start} and {stop}"
            )
        return cls(_ROW.pack(author_id, start, stop) if start < stop else b"")

    @classmethod
    def _from_union(cls, data: bytes, parts: bytes) -> Self:
        """Return the rows in `data`, which may overlap, and those of the merged `parts` that they do not cover."""
        whole = cls(_unite_rows(data))
        if parts and whole.overlaps(Manifest(parts=parts)):
            parts = encode_parts(part for part in decode_parts(parts) if whole.list_missing_parts(part))
        return cls(whole.data, parts) if parts else whole

    def __bool__(self) -> bool:
        return bool(self.data or self.parts)

    def __or__(self, other: "Manifest") -> "Manifest":
        if not self or not other:
            return self or other
        if self.parts and other.parts:
            return Manifest.from_parts(decode_parts(self.parts + other.parts), self.data + other.data)
        if not (self.parts or other.parts) and (data := _extend_rows(self.data, other.data)) is not None:
            return Manifest(data)
        return Manifest._from_union(self.data + other.data, self.parts or other.parts)

    def overlaps(self, other: "Manifest") -> bool:
        """Return whether this set and `other` have a unit of a label in common."""
        if self.parts or other.parts:
            pairs = (self.touched, Manifest(other.data)), (Manifest(self.data), other.touched)
            return any(a.overlaps(b) for a, b in pairs) or has_overlapping_parts(self.parts, other.parts)
        if not self.data or not other.data:
            return False
        smaller, larger = (self, other) if len(self.data) < len(other.data) else (other, self)
        if len(smaller.data) * _MIN_SEARCH_RATIO <= len(larger.data):
            return any(starmap(larger._has_any_label, _ROW.iter_unpack(smaller.data)))
        # If any two ranges overlap, so do two that are consecutive in sorted order.
        data = self.data + other.data
        if len(data) <= _MAX_LOOP_SIZE_BYTES:
            rows = pairwise(sorted(_ROW.iter_unpack(data)))
            return any(row[0] == previous[0] and row[1] < previous[2] for previous, row in rows)
        earlier_rows, later_rows = view_rows(larger.data), view_rows(smaller.data)
        last_rows = earlier_rows.take(_find_last_rows(earlier_rows, later_rows), axis=0)
        if ((last_rows[:, 0] != later_rows[:, 0]) | (last_rows[:, 2] <= later_rows[:, 1])).all():
            return False
        author_ids, starts, stops = _sort_rows(view_rows(data), 1).T
        return bool(((author_ids[1:] == author_ids[:-1]) & (starts[1:] < stops[:-1])).any())

    def list_missing_parts(self, part: Part) -> list[Part]:
        """Return the ranges of the units of `part` that the set lacks for any of its labels."""
        if self.count_labels(part.author_id, part.start, part.stop) == part.stop - part.start:
            return []
        return subtract_parts(part, find_author_parts(self.parts, part.author_id)) if self.parts else [part]

    def count_labels(self, author_id: int, start: int, stop: int) -> int:
        """Return how many labels of `author_id` in [start, stop) are in the set with all their units.

        This takes two binary searches, and one vectorized sum if several rows intersect the range.
        """
        first_index, stop_index = self._count_rows_before(author_id, start), self._count_rows_before(author_id, stop)
        if first_index:
            previous_author_id, _, previous_stop = self._get_row(first_index - 1)
            if previous_author_id == author_id and previous_stop > start:
                first_index -= 1
        if start >= stop or first_index == stop_index:
            return 0
        count = min(stop, self._get_row(stop_index - 1)[2]) - max(start, self._get_row(first_index)[1])
        if stop_index - first_index > 1:
            rows = view_rows(self.data)[first_index:stop_index]
            count -= int((rows[1:, 1] - rows[:-1, 2]).sum())
        return count

    def get_stop(self, author_id: int) -> int:
        """Return the end of the last range of `author_id`, or 0 if it has none."""
        if self.parts:
            return self.touched.get_stop(author_id)
        if row_count := self._count_rows_before(author_id + 1, 0):
            last_author_id, _, stop = self._get_row(row_count - 1)
            if last_author_id == author_id:
                return stop
        return 0

    def list_ranges(self, author_id: int) -> list[tuple[int, int]]:
        """Return the start and stop of each range of whole labels of `author_id`, in ascending order."""
        indexes = range(self._count_rows_before(author_id, 0), self._count_rows_before(author_id + 1, 0))
        return [(start, stop) for _, start, stop in map(self._get_row, indexes)]

    def list_author_ids(self) -> list[int]:
        """Return the distinct author ids in ascending order."""
        author_ids = view_rows((self.touched if self.parts else self).data)[:, 0]
        if len(self.data) <= _MAX_LOOP_SIZE_BYTES:
            return list(dict.fromkeys(author_ids.tolist()))
        return list(author_ids[np.append(True, author_ids[1:] != author_ids[:-1])].tolist())

    def check_invariants(self) -> None:
        """Raise ProtocolError unless `data` and `parts` are canonical."""
        if self.parts:
            check_parts(self.parts)
        if len(self.data) % _ROW.size:
            raise ProtocolError(f"a manifest's size must be a multiple of {_ROW.size} bytes, got {len(self.data)}")
        is_canonical = _is_canonical if len(self.data) <= _MAX_LOOP_SIZE_BYTES else _is_canonical_vectorized
        if not is_canonical(self.data):
            raise ProtocolError(
                "a manifest's rows must be sorted and merged, with author_id < 2**63 and start < stop <= 2**62"
            )

    @cached_property
    def touched(self) -> "Manifest":
        """The labels of which the set has any unit."""
        if not self.parts:
            return Manifest(self.data)
        return Manifest(_unite_rows(self.data + np.frombuffer(self.parts, "<u8").reshape(-1, 5)[:, :3].tobytes()))

    def _has_any_label(self, author_id: int, start: int, stop: int) -> bool:
        if not (row_count := self._count_rows_before(author_id, stop)):
            return False
        last_author_id, _, last_stop = self._get_row(row_count - 1)
        return last_author_id == author_id and last_stop > start

    def _get_row(self, index: int) -> tuple[int, ...]:
        return _ROW.unpack_from(self.data, index * _ROW.size)

    def _count_rows_before(self, author_id: int, start: int) -> int:
        if len(self.data) % _ROW.size:
            raise ProtocolError(f"the size of a manifest must be a multiple of {_ROW.size}, got {len(self.data)}")
        # Every supported platform is little-endian.
        values = memoryview(self.data).cast("Q")
        first_index = bisect_left(author_ids := values[::3], author_id)
        return bisect_left(values[1::3], start, first_index, bisect_right(author_ids, author_id, first_index))


def unite_manifests(manifests: Iterable[Manifest]) -> tuple[Manifest, bool]:
    """Return the union of `manifests`, and whether any two overlap. It merges them as a balanced tree."""
    queue, has_overlap = deque(sorted(filter(None, manifests), key=lambda each: len(each.data))), False
    while len(queue) > 1:
        first, second = queue.popleft(), queue.popleft()
        has_overlap = has_overlap or first.overlaps(second)
        queue.append(first | second)
    return queue[0] if queue else Manifest(), has_overlap


def view_rows(data: bytes) -> Array:
    return np.frombuffer(data, "<u8").reshape(-1, 3)


def _find_last_rows(rows: Array, others: Array) -> Array:
    """Return for each of `others` the index of its author's last row in `rows`, or of another author's if none."""
    indexes: Array = rows[:, 0].searchsorted(others[:, 0], "right") - 1
    return indexes


def _extend_rows(data: bytes, added: bytes) -> bytes | None:
    """Return the union if `data` is long and each `added` row continues its author's last, as a block's usually do."""
    if len(data) <= _MAX_LOOP_SIZE_BYTES or len(added) > len(data):
        return None
    rows, added_rows = view_rows(data), view_rows(added)
    last_rows = rows.take(indexes := _find_last_rows(rows, added_rows), axis=0)
    if ((last_rows[:, 0] != added_rows[:, 0]) | (last_rows[:, 2] != added_rows[:, 1])).any():
        return None
    rows = rows.copy()
    rows[:, 2][indexes] = added_rows[:, 2]
    return rows.tobytes()


def _sort_rows(rows: Array, column: int) -> Array:
    """Return `rows` sorted by author id and then by `column`."""
    # Big-endian keys compare as byte strings, and the stable sort merges two sorted runs in linear time.
    keys = np.empty((len(rows), 2), ">u8")
    keys[:, 0], keys[:, 1] = rows[:, 0], rows[:, column]
    return rows.take(keys.view("S16").ravel().argsort(kind="stable"), axis=0)


def _unite_rows(data: bytes) -> bytes:
    return _merge_rows(data) if len(data) <= _MAX_LOOP_SIZE_BYTES else _merge_rows_vectorized(data)


def _merge_rows(data: bytes) -> bytes:
    """Return the canonical encoding of the union of the rows in `data`."""
    rows: list[list[int]] = []
    for author_id, start, stop in sorted(_ROW.iter_unpack(data)):
        if rows and rows[-1][0] == author_id and start <= rows[-1][2]:
            rows[-1][2] = max(rows[-1][2], stop)
        else:
            rows.append([author_id, start, stop])
    return b"".join([_ROW.pack(*row) for row in rows])


def _merge_rows_vectorized(data: bytes) -> bytes:
    rows = _sort_rows(view_rows(data), 1)
    author_ids, starts, stops = rows.T
    is_same_author = author_ids[1:] == author_ids[:-1]
    if (is_same_author & (stops[1:] < stops[:-1])).any():
        # Sorting the stops independently of the starts preserves the union, and leaves no range nested in another.
        stops = _sort_rows(rows, 2)[:, 2]
    is_boundary = np.ones(len(rows) + 1, np.bool_)
    is_boundary[1:-1] = ~is_same_author | (starts[1:] > stops[:-1])
    boundaries = np.flatnonzero(is_boundary)
    merged = rows.take(boundaries[:-1], axis=0)
    merged[:, 2] = stops[boundaries[1:] - 1]
    return merged.tobytes()


def _is_canonical(data: bytes) -> bool:
    previous_end = (-1, 0)
    for author_id, start, stop in _ROW.iter_unpack(data):
        if not (author_id < AUTHOR_ID_LIMIT and start < stop <= LABEL_LIMIT and (author_id, start) > previous_end):
            return False
        previous_end = (author_id, stop)
    return True


def _is_canonical_vectorized(data: bytes) -> bool:
    author_ids, starts, stops = view_rows(data).T
    is_ordered = np.where(author_ids[1:] == author_ids[:-1], starts[1:] > stops[:-1], author_ids[1:] > author_ids[:-1])
    is_in_range = int(author_ids[-1]) < AUTHOR_ID_LIMIT and int(stops.max()) <= LABEL_LIMIT
    return bool(is_in_range and is_ordered.all() and (starts < stops).all())
