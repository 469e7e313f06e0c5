"""The grow-only map of joins, which every peer replicates. It gives an audit and a new generation their weight."""

import math
import re
import struct
from collections import Counter
from dataclasses import dataclass, field, replace
from functools import lru_cache
from itertools import starmap

from pushsum.base.arrays import Buffer
from pushsum.base.weights import MAX_JOINED_WEIGHT, UNITS_PER_WEIGHT
from pushsum.errors import ProtocolError

# The join id, and the fields of `Join`.
_ROW = struct.Struct("<Q16sIId")
# Set in a row's id, which has 63 bits, if `name_version`, the length of `name` and `name` follow the row.
_NAME_FLAG = 2**63
_NAME_HEADER = struct.Struct("<HB")
_NAME_PATTERN = re.compile(rb"[!-~]{1,64}")
_MAX_NAME_VERSION = 2**16 - 1
MAX_JOIN_VERSION = 2**32 - 1
# A new join arrives from every neighbor.
_CACHED_ROW_COUNT = 8192


@dataclass(frozen=True, slots=True)
class Join:
    weight_units: int
    # Only the peer that joined raises it: by 1 when it leaves or returns from an unfinished leave, else by 2.
    # The exception is a revoked device, which other peers mark as left.
    version: int = 0
    # The accounts of this generation have its weight. Later generations take that from the map.
    generation_number: int = 0
    # Within a factor of 4 of the weight of its last step, or 0 if it has never saved one.
    step_weight: float = 0.0
    # The name in the device's certificate, or "". A peer that gets the join from the device sets it, never the device.
    name: str = ""
    # Raised with each change of `name`, since a data directory can be opened with another device's credentials.
    name_version: int = 0

    @property
    def has_left(self) -> bool:
        return self.version % 2 == 1

    def merge(self, other: "Join") -> "Join":
        """Return the newer join with the newer name, or `self` if it has both. Two disks can issue the same version."""
        newer = other if (other.version, other.step_weight) > (self.version, self.step_weight) else self
        named = other if (other.name_version, other.name) > (self.name_version, self.name) else self
        return newer if named is newer else replace(newer, name=named.name, name_version=named.name_version)

    def rename(self, name: str) -> "Join":
        if name == self.name:
            return self
        return replace(self, name=name, name_version=min(self.name_version + 1, _MAX_NAME_VERSION))

    def mark_left(self, *, has_left: bool) -> "Join":
        return replace(self, version=min(self.version + (self.has_left != has_left), MAX_JOIN_VERSION))


@dataclass(slots=True)
class JoinTotals:
    """Sums over a map of joins. Members are the joins that have not left, and trainers members that saved a step."""

    member_count: int = 0
    trainer_count: int = 0
    step_weight_units: int = 0
    weight_units_by_generation: Counter[int] = field(default_factory=Counter)

    def count_join(self, join: Join, sign: int) -> None:
        """Add `join` if `sign` is 1, or remove it if `sign` is -1."""
        self.weight_units_by_generation[join.generation_number] += sign * join.weight_units
        if not join.has_left:
            self.member_count += sign
            self.trainer_count += sign * (join.step_weight > 0)
            self.step_weight_units += sign * round(join.step_weight * UNITS_PER_WEIGHT)

    def sum_earlier_weight(self, generation_number: int) -> int:
        return sum(units for number, units in self.weight_units_by_generation.items() if number < generation_number)


def encode_joins(joins: dict[int, Join]) -> bytes:
    return b"".join(starmap(_encode_row, joins.items()))


def decode_joins(data: Buffer) -> dict[int, Join]:
    return dict(map(_decode_row, split_rows(data)))


def split_rows(data: Buffer) -> list[bytes]:
    encoded, rows, start = bytes(data), [], 0
    while start < len(encoded):
        stop = start + _ROW.size
        # Byte 7 has `_NAME_FLAG`, and the last byte of `_NAME_HEADER` is the name's length.
        if stop <= len(encoded) and encoded[start + 7] >= 0x80:
            stop += _NAME_HEADER.size
            stop += encoded[stop - 1] if stop <= len(encoded) else 0
        if stop > len(encoded):
            raise ProtocolError(f"a list of joins of {len(encoded)} bytes ends inside the row at offset {start}")
        rows.append(encoded[start:stop])
        start = stop
    return rows


def _encode_row(join_id: int, join: Join) -> bytes:
    fields = join.weight_units.to_bytes(16, "little"), join.version, join.generation_number, join.step_weight
    if not (name := join.name.encode()):
        return _ROW.pack(join_id, *fields)
    return _ROW.pack(join_id | _NAME_FLAG, *fields) + _NAME_HEADER.pack(join.name_version, len(name)) + name


@lru_cache(_CACHED_ROW_COUNT)
def _decode_row(row: bytes) -> tuple[int, Join]:
    join_id, weight, *rest = _ROW.unpack_from(row)
    if join_id & _NAME_FLAG:
        if not _NAME_PATTERN.fullmatch(name := row[_ROW.size + _NAME_HEADER.size :]):
            raise ProtocolError(f"Join.name must be 1 to 64 printable ASCII characters, got {name!r}")
        rest += name.decode(), _NAME_HEADER.unpack_from(row, _ROW.size)[0]
    join = Join(int.from_bytes(weight, "little"), *rest)
    if not (math.isfinite(join.step_weight) and 0 <= join.step_weight <= MAX_JOINED_WEIGHT):
        raise ProtocolError(f"Join.step_weight must be from 0 to {MAX_JOINED_WEIGHT:g}, got {join.step_weight}")
    return join_id & ~_NAME_FLAG, join
