"""A peer's share in one epoch: a mass, and a label that says which fraction of each term is in it.

The label is the share's weight, kept for each term apart. Halving and adding act on mass and label alike, so the label
stays true whichever halves are lost or repeated.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import groupby

import numpy as np

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import AUTHOR_ID_LIMIT, LABEL_LIMIT, UNIT_COUNT, Part
from pushsum.accounts.sums import (
    Sum,
    Term,
    add_masses,
    compact_mass,
    create_zero_mass,
    decode_mass,
    encode_mass,
)
from pushsum.base.arrays import Array, Bounds, Float64Array
from pushsum.codec.fixed_point import MAX_MAGNITUDE
from pushsum.errors import ProtocolError
from pushsum.pairs.precision import Grid
from pushsum.wire.messages.pairs import TermConditions

# An encoded share has these payloads: rows, fractions and mass.
PAYLOAD_COUNT = 3
# A part and the weight of its entry. Big-endian rows sort as byte strings.
_WEIGHT_SIZE_BYTES = 24
_ROW = struct.Struct(f">5Q{_WEIGHT_SIZE_BYTES}s")
_ROW_DTYPE = np.dtype(f"S{_ROW.size}")
# Only a repeated half raises a fraction above 1.
_MAX_FRACTION = 2.0**20


@dataclass(frozen=True, slots=True, eq=False)
class Share:
    """`mass` is the sum, over `rows`, of each term's mass times its element of `fractions`."""

    rows: bytes = b""
    fractions: Float64Array = field(default_factory=create_zero_mass)
    mass: Float64Array = field(default_factory=create_zero_mass)
    conditions: TermConditions = field(default_factory=TermConditions)

    @classmethod
    def from_term(cls, term: Term, conditions: TermConditions) -> "Share":
        row = _ROW.pack(*term.part, term.weight_units.to_bytes(_WEIGHT_SIZE_BYTES, "big", signed=True))
        return cls(row, np.ones(1), compact_mass(term.compute_mass()), conditions)

    @property
    def max_width(self) -> float:
        """The largest `Part.fraction` of a row."""
        return float(_compute_widths(self.rows).max(initial=0))

    def __bool__(self) -> bool:
        return bool(self.rows)

    def __add__(self, other: "Share") -> "Share":
        if not self or not other:
            return self or other
        rows, first, second = _align_labels(self, other)
        return Share(rows, first + second, add_masses(self.mass, other.mass), self.conditions | other.conditions)

    def split_halves(self, grid: Grid) -> tuple["Share", "Share"]:
        """Return the half to keep and the half to send. The first takes up the rounding error of the second."""
        fractions, sent = self.fractions / 2, grid.round_mass(self.mass / 2, self.max_width)
        kept = add_masses(self.mass, -sent)
        return Share(self.rows, fractions, kept, self.conditions), Share(self.rows, fractions, sent, self.conditions)

    def list_author_ids(self) -> list[int]:
        author_ids: list[int] = _view_parts(self.rows)[:, 0].tolist()
        return author_ids

    def compute_author_weight(self) -> int:
        """Return the total weight, in units, of the last entry of each author."""
        rows = {row[0]: row[5] for row in _ROW.iter_unpack(self.rows)}
        return sum(int.from_bytes(each, "big", signed=True) for each in rows.values())

    def find_weight_units(self, author_id: int) -> int:
        """Return the greatest weight of an entry of `author_id`, or 0."""
        indexes = np.flatnonzero(_view_parts(self.rows)[:, 0] == author_id).tolist()
        weights = (_ROW.unpack_from(self.rows, index * _ROW.size)[5] for index in indexes)
        return max((int.from_bytes(each, "big", signed=True) for each in weights), default=0)

    def compute_labels(self) -> Manifest:
        """Return the labels of which the share has any fraction."""
        return Manifest.from_parts(Part(*row[:3]) for row in _ROW.iter_unpack(self.rows))

    def find_unfinished_ids(self, precision: float) -> set[int]:
        """Return the authors to which `compute_sum(precision)` leaves a part."""
        return set(_view_parts(self.rows)[self._compute_shortfalls() > precision, 0].tolist())

    def measure_shortfall(self) -> float:
        """Return the largest fraction of an entry that settling this share would leave to its author."""
        return float(self._compute_shortfalls().max(initial=0))

    def measure_distance(self, other: "Share") -> float:
        """Return the largest fraction of an entry by which the blocks of the two shares would differ."""
        rows, first, second = _align_labels(self, other)
        return float((abs(_normalize(first) - _normalize(second)) * _compute_widths(rows)).max(initial=0))

    def find_conflicts(self) -> list[Part]:
        """Return the parts without which no two rows overlap. Of two that do, the one with more labels stays."""
        parts = (Part._make(row[:5]) for row in _ROW.iter_unpack(self.rows))
        conflicts: list[Part] = []
        for _, group in groupby(parts, key=lambda each: each.author_id):
            kept: list[Part] = []
            for part in sorted(group, key=lambda each: each.start - each.stop):
                (conflicts if any(map(part.overlaps, kept)) else kept).append(part)
        return conflicts

    def compute_sum(self, precision: float) -> Sum:
        """Return the share, which must have no conflicts, scaled so that its largest fraction is 1.

        Each row keeps that fraction of its units, or all if it lacks at most `precision` of its entry.
        """
        parts, weight_units = [], 0
        for row, fraction in zip(_ROW.iter_unpack(self.rows), _normalize(self.fractions).tolist(), strict=True):
            part = Part._make(row[:5])
            if (1 - fraction) * part.fraction > precision:
                part = part._replace(high=part.low + max(1, round(fraction * (part.high - part.low))))
            parts.append(part)
            weight_units += part.scale_weight(int.from_bytes(row[5], "big", signed=True))
        header = self.conditions.build_header(Manifest.from_parts(parts), weight_units)
        return Sum(header, self.mass / self.fractions.max()) if parts else Sum()

    def encode_payloads(self, bounds: Bounds) -> list[bytes]:
        """Return the payloads. The conditions travel in the call's body."""
        return [self.rows, self.fractions.tobytes(), encode_mass(self.mass, bounds)]

    def _compute_shortfalls(self) -> Array:
        shortfalls: Array = (1 - _normalize(self.fractions)) * _compute_widths(self.rows)
        return shortfalls


def decode_share(payloads: Sequence[bytes], conditions: TermConditions, bounds: Bounds) -> Share:
    """Invert `encode_payloads`, or raise ProtocolError."""
    rows, fraction_data, mass_data = payloads
    if len(rows) % _ROW.size or len(fraction_data) != len(rows) // _ROW.size * 8 or (mass_data and not rows):
        raise ProtocolError(f"the rows, fractions and mass of a share have the sizes {list(map(len, payloads))}")
    if not rows:
        return Share()
    keys, fractions = np.frombuffer(rows, _ROW_DTYPE), np.frombuffer(fraction_data, np.float64)
    author_ids, starts, stops, lows, highs = _view_parts(rows).T
    is_valid = (author_ids < AUTHOR_ID_LIMIT) & (starts < stops) & (stops <= LABEL_LIMIT)
    if not ((is_valid & (lows < highs) & (highs <= UNIT_COUNT)).all() and (keys[:-1] < keys[1:]).all()):
        raise ProtocolError("the rows of a share must be sorted, with start < stop <= 2**62 and low < high <= 2**48")
    if not (fractions.min() >= 0 and 0 < fractions.max() <= _MAX_FRACTION):
        raise ProtocolError(f"the fractions of a share must be between 0 and {_MAX_FRACTION:g}, and not all 0")
    mass = decode_mass(mass_data, bounds)
    if np.abs(mass).max(initial=0) > MAX_MAGNITUDE * fractions.max():
        raise ProtocolError(f"the mass of a share over its largest fraction must be at most {MAX_MAGNITUDE:g}")
    return Share(rows, fractions, mass, conditions)


def _view_parts(rows: bytes) -> Array:
    return np.frombuffer(rows, ">u8").reshape(-1, _ROW.size // 8)[:, :5]


def _compute_widths(rows: bytes) -> Array:
    """Return `Part.fraction` of each row."""
    parts = _view_parts(rows)
    widths: Array = (parts[:, 4] - parts[:, 3]) / UNIT_COUNT
    return widths


def _normalize(fractions: Float64Array) -> Float64Array:
    return fractions / (fractions.max(initial=0) or 1)


def _align_labels(first: Share, second: Share) -> tuple[bytes, Float64Array, Float64Array]:
    """Return the union of the rows of both shares, and the fractions of each for those rows."""
    if first.rows == second.rows:
        return first.rows, first.fractions, second.fractions
    keys, indexes = np.unique(np.frombuffer(first.rows + second.rows, _ROW_DTYPE), return_inverse=True)
    fractions, count = np.zeros((2, len(keys))), len(first.fractions)
    fractions[0, indexes[:count]], fractions[1, indexes[count:]] = first.fractions, second.fractions
    return keys.tobytes(), fractions[0], fractions[1]
