"""The grow-only map of joins, which every peer replicates. It gives an audit and a new generation their weight."""

import struct
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NewType

import numpy as np

from pushsum.base.arrays import Array, Buffer
from pushsum.base.columns import MIN_PACKED_ROW_COUNT, pack_columns, unpack_columns
from pushsum.base.weights import MAX_JOINED_WEIGHT, UNITS_PER_WEIGHT
from pushsum.errors import ProtocolError

# The first peer id of a directory. A copy or a migration replaces the peer id and keeps the join id, so look up a peer
# id or an author id only through `JoinMap.find_join_id`.
JoinId = NewType("JoinId", int)

# The join id, `weight_units`, `version`, the low half of `generation_number`, `step_weight`, `peer_id`, the high half
# of `generation_number`, and `name_version`. `name` follows, padded with zeros.
_ROW = struct.Struct("<Q16sIIdQIH")
_MAX_NAME_LENGTH = 64
# A row is a whole number of u64 words. These are the indexes of some.
_ID, _WEIGHT_LOW, _WEIGHT_HIGH, _VERSIONS, _STEP_WEIGHT, _PEER_ID, _GENERATION_HIGH = range(7)
_MIN_WORD_COUNT, _MAX_WORD_COUNT = -(-_ROW.size // 8), -(-(_ROW.size + _MAX_NAME_LENGTH) // 8)
_MAX_NAME_VERSION = 2**16 - 1
MAX_JOIN_VERSION = 2**32 - 1
# Added to the `word_count` at the end of a list whose columns are packed.
_PACKED_FLAG = 0x80
# An odd factor for each word of a row. The constants are those of SplitMix64.
_WORD_FACTORS = np.arange(1, 2 * _MAX_WORD_COUNT, 2, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
_MIX_FACTOR = np.uint64(0xBF58476D1CE4E5B9)


@dataclass(frozen=True, slots=True)
class Join:
    weight_units: int
    # Only the peer that joined raises it: by 1 when it leaves or returns from an unfinished leave, else by 2.
    # The exception is a revoked device, which other peers mark as left.
    version: int = 0
    # The accounts of this generation have its weight. Later generations take that from the map.
    generation_number: int = 0
    # Within a factor of 4 of the weight of its last step, or 0 if it has never saved one. See `mark_trainers`.
    step_weight: float = 0.0
    # The name in the device's certificate, or "". A peer that gets the join from the device sets it, never the device.
    name: str = ""
    # Raised with each change of `name` or `peer_id`. A data directory can be opened with another device's credentials.
    name_version: int = 0
    # The last peer id other than the join id under which the directory has connected, or 0. It is set like `name`.
    peer_id: int = 0

    @property
    def has_left(self) -> bool:
        return self.version % 2 == 1

    def merge(self, other: "Join") -> "Join":
        """Return the newer join with the newer name, or `self` if it has both. Two disks can issue the same version."""
        newer = other if (other.version, other.step_weight) > (self.version, self.step_weight) else self
        # A peer that has met nobody moves its join to a new generation, and a copy of its directory does not.
        if (number := max(self.generation_number, other.generation_number)) != newer.generation_number:
            newer = replace(newer, generation_number=number)
        named = max(self, other, key=lambda each: (each.name_version, each.name, each.peer_id))
        if named is newer:
            return newer
        return replace(newer, name=named.name, name_version=named.name_version, peer_id=named.peer_id)

    def rename(self, name: str, peer_id: int = 0) -> "Join":
        """Return the join with `name`, and with `peer_id` unless that is 0."""
        peer_id = peer_id or self.peer_id
        if (name, peer_id) == (self.name, self.peer_id):
            return self
        return replace(self, name=name, name_version=min(self.name_version + 1, _MAX_NAME_VERSION), peer_id=peer_id)

    def mark_left(self, *, has_left: bool) -> "Join":
        return replace(self, version=min(self.version + (self.has_left != has_left), MAX_JOIN_VERSION))


@dataclass(frozen=True, eq=False, repr=False)
class JoinMap(Mapping[JoinId, Join]):
    """Joins by id, as sorted rows of `word_count` words. 20,000 take 1.3 MB, and a merge is vectorized."""

    data: bytes = b""
    word_count: int = _MIN_WORD_COUNT

    @classmethod
    def from_mapping(cls, joins: Mapping[JoinId, Join]) -> "JoinMap":
        if isinstance(joins, JoinMap):
            return joins
        rows = [_encode_row(key, joins[key]) for key in sorted(joins)]
        word_count = -(-max(map(len, rows), default=_ROW.size) // 8)
        return cls(b"".join(each.ljust(8 * word_count, b"\0") for each in rows), word_count)

    @cached_property
    def rows(self) -> Array:
        return np.frombuffer(self.data, "<u8").reshape(-1, self.word_count)

    @property
    def ids(self) -> Array:
        return self.rows[:, _ID]

    @property
    def step_weights(self) -> Array:
        return self.rows[:, _STEP_WEIGHT].view("<f8")

    def __len__(self) -> int:
        return len(self.data) // (8 * self.word_count)

    def __iter__(self) -> Iterator[JoinId]:
        yield from self.ids.tolist()

    @cached_property
    def _last_lookup(self) -> dict[JoinId, Join]:
        """A peer reads its own join in every batch."""
        return {}

    def __getitem__(self, join_id: JoinId) -> Join:
        if (join := self._last_lookup.get(join_id)) is None:
            join = self._decode_join(join_id)
            self._last_lookup.clear()
            self._last_lookup[join_id] = join
        return join

    def _decode_join(self, join_id: JoinId) -> Join:
        # Every supported platform is little-endian.
        ids = memoryview(self.data).cast("Q")[:: self.word_count]
        if (index := bisect_left(ids, join_id)) == len(ids) or ids[index] != join_id:
            raise KeyError(join_id)
        start, stop = 8 * self.word_count * index, 8 * self.word_count * (index + 1)
        _, weight, version, low, step_weight, peer_id, high, name_version = _ROW.unpack_from(self.data, start)
        number = high << 32 | low
        name = self.data[start + _ROW.size : stop].rstrip(b"\0").decode()
        return Join(int.from_bytes(weight, "little"), version, number, step_weight, name, name_version, peer_id)

    # The narrower type lets the type checker reject a peer id.
    def __contains__(self, join_id: JoinId) -> bool:  # type: ignore[override]
        return super().__contains__(join_id)

    def find_join_id(self, peer_id: int) -> JoinId | None:
        """Return the id of the join whose first or last peer id is `peer_id`, or None if the map has none."""
        if JoinId(peer_id) in self:
            return JoinId(peer_id)
        join_ids = self.ids[self.rows[:, _PEER_ID] == peer_id]
        return JoinId(int(join_ids[0])) if peer_id and len(join_ids) else None

    def list_peer_ids(self) -> list[int]:
        """Return the ids for which `find_join_id` finds a join."""
        peer_ids = self.rows[:, _PEER_ID]
        return [*self.ids.tolist(), *peer_ids[peer_ids > 0].tolist()]

    def find_by_peer_id(self, peer_id: int) -> Join | None:
        return None if (join_id := self.find_join_id(peer_id)) is None else self[join_id]

    def find_replaced_peer_ids(self, newer: "JoinMap") -> dict[int, JoinId]:
        """Return the join id for each `Join.peer_id` that is another one in `newer`."""
        known = self.select_ids(newer.ids)
        peer_ids = known.rows[:, _PEER_ID]
        is_replaced = (peer_ids > 0) & (peer_ids != newer.select_ids(known.ids).rows[:, _PEER_ID])
        return dict(zip(peer_ids[is_replaced].tolist(), known.ids[is_replaced].tolist(), strict=True))

    def list_names(self) -> list[str]:
        """Return the distinct names, without the empty one."""
        names = self._view_names()
        names = np.ascontiguousarray(names[names[:, 0] > 0]).view(f"S{names.shape[1]}")
        return list(set(map(bytes.decode, names.ravel().tolist())))

    def select_rows(self, selection: Array | slice) -> "JoinMap":
        """Return the rows that `selection`, a mask or ascending indexes, names."""
        return JoinMap(self._view_items(self.word_count)[selection].tobytes(), self.word_count)

    def select_ids(self, join_ids: Array) -> "JoinMap":
        """Return the joins that have one of the ascending `join_ids`."""
        indexes, is_known = self._search_ids(join_ids)
        return self.select_rows(indexes[is_known])

    def find_newer(self, other: "JoinMap") -> "JoinMap":
        """Return the joins that a merge with `other` adds or changes."""
        indexes, is_known = self._search_ids(other.ids)
        added, word_count = other.select_rows(~is_known), max(self.word_count, other.word_count)
        known, candidates = self.select_rows(indexes[is_known]), other.select_rows(is_known)
        if known.data == candidates.data:
            return added
        old_rows, new_rows = known._widen_rows(word_count), candidates._widen_rows(word_count)
        # The other rows differ at most in their version and weights, so `Join.merge` would return one of the two.
        needs_merge = (old_rows[:, _PEER_ID:] != new_rows[:, _PEER_ID:]).any(axis=1)
        needs_merge |= old_rows[:, _VERSIONS] >> 32 != new_rows[:, _VERSIONS] >> 32
        is_heavier = candidates.step_weights > known.step_weights
        old_versions, new_versions = old_rows[:, _VERSIONS], new_rows[:, _VERSIONS]
        is_newer = (new_versions > old_versions) | ((new_versions == old_versions) & is_heavier)
        changed = {
            key: merged
            for key in known.ids[needs_merge].tolist()
            if (merged := (old := known[key]).merge(other[key])) is not old
        }
        added = added.replace_rows(candidates.select_rows(is_newer & ~needs_merge))
        return added.replace_rows(JoinMap.from_mapping(changed))

    def replace_rows(self, other: "JoinMap") -> "JoinMap":
        """Return the union, in which the joins of `other` replace those with the same id."""
        if not self or not other:
            return self or other
        word_count = max(self.word_count, other.word_count)
        (indexes, is_known), items = self._search_ids(other.ids), other._view_items(word_count)
        is_added = ~is_known
        united = np.insert(self._view_items(word_count), indexes[is_added], items[is_added])
        united[(indexes + is_added.cumsum())[is_known]] = items[is_known]
        return JoinMap(united.tobytes(), word_count)

    def compute_digests(self) -> Array:
        """Return a u64 for each row. Words of zeros add nothing, so it does not depend on `word_count`.

        `mark_trainers` does not change it.
        """
        words = self.rows * _WORD_FACTORS[: self.word_count]
        words[:, _STEP_WEIGHT] *= self.step_weights != _compute_joined_weights(self.rows)
        return _mix_words(_mix_words(words).sum(axis=1))

    def check_invariants(self) -> None:
        """Raise ProtocolError unless `data` has whole rows that are sorted and in range."""
        if not _MIN_WORD_COUNT <= self.word_count <= _MAX_WORD_COUNT or len(self.data) % (8 * self.word_count):
            raise ProtocolError(
                f"a list of joins cannot have {len(self.data)} bytes in rows of {self.word_count} words"
            )
        if not ((self.ids[1:] > self.ids[:-1]).all() and (self.ids[-1:] < 2**63).all()):
            raise ProtocolError("the ids in a list of joins must ascend, and be below 2**63")
        if not (self.rows[:, _PEER_ID] < 2**63).all():
            raise ProtocolError("Join.peer_id must be below 2**63")
        if not ((self.step_weights >= 0) & (self.step_weights <= MAX_JOINED_WEIGHT)).all():
            raise ProtocolError(f"Join.step_weight must be from 0 to {MAX_JOINED_WEIGHT:g}")
        if (names := self._view_names()).any():
            is_printable = (names >= ord("!")) & (names <= ord("~"))
            has_gap = (is_printable[:, 1:] > is_printable[:, :-1]).any()
            if has_gap or names[:, _MAX_NAME_LENGTH:].any() or (is_printable != (names > 0)).any():
                raise ProtocolError(f"Join.name must be at most {_MAX_NAME_LENGTH} printable ASCII characters")

    def _search_ids(self, join_ids: Array) -> tuple[Array, Array]:
        """Return the index that each of `join_ids` has or would get, and whether it has it."""
        indexes = self.ids.searchsorted(join_ids)
        return indexes, self.ids[np.minimum(indexes, len(self) - 1)] == join_ids if self else np.zeros(
            len(indexes), bool
        )

    def _view_names(self) -> Array:
        return self.rows.view(np.uint8)[:, _ROW.size :]

    def _widen_rows(self, word_count: int) -> Array:
        if word_count == self.word_count:
            return self.rows
        return np.pad(self.rows, ((0, 0), (0, word_count - self.word_count)))

    def _view_items(self, word_count: int) -> Array:
        """Return the rows as the elements of a flat array, which NumPy copies several times faster."""
        return self._widen_rows(word_count).reshape(-1).view(f"V{8 * word_count}")


@dataclass(slots=True)
class JoinTotals:
    """Sums over a map of joins. Members are the joins that have not left, and trainers members that saved a step."""

    member_count: int = 0
    trainer_count: int = 0
    step_weight_units: int = 0
    weight_units_by_generation: Counter[int] = field(default_factory=Counter)

    def count_joins(self, joins: JoinMap, sign: int) -> None:
        """Add `joins` if `sign` is 1, or remove them if `sign` is -1."""
        if not joins:
            return
        rows = joins.rows
        numbers = rows[:, _GENERATION_HIGH] << 32 | rows[:, _VERSIONS] >> 32
        for number in np.unique(numbers).tolist():
            low, high = (sum(rows[numbers == number, index].tolist()) for index in (_WEIGHT_LOW, _WEIGHT_HIGH))
            self.weight_units_by_generation[number] += sign * (low + (high << 64))
        step_weights = rows[rows[:, _VERSIONS] % 2 == 0, _STEP_WEIGHT].view("<f8")
        trainer_weights = step_weights[step_weights > 0].tolist()
        self.member_count += sign * len(step_weights)
        self.trainer_count += sign * len(trainer_weights)
        self.step_weight_units += sign * sum(round(each * UNITS_PER_WEIGHT) for each in trainer_weights)

    def sum_earlier_weight(self, generation_number: int) -> int:
        return sum(units for number, units in self.weight_units_by_generation.items() if number < generation_number)


def list_weight_units(joins: JoinMap) -> list[tuple[JoinId, int]]:
    """Return the id and the weight of each join, by ascending id."""
    return [(key, low + (high << 64)) for key, low, high in joins.rows[:, : _WEIGHT_HIGH + 1].tolist()]


def sum_weight_units(joins: JoinMap) -> int:
    # Sums of 32-bit halves cannot overflow.
    halves = np.ascontiguousarray(joins.rows[:, _WEIGHT_LOW : _WEIGHT_HIGH + 1]).view("<u4")
    return sum(each << 32 * index for index, each in enumerate(halves.sum(axis=0, dtype=np.uint64).tolist()))


def select_members(joins: JoinMap) -> JoinMap:
    return joins.select_rows(joins.rows[:, _VERSIONS] % 2 == 0)


def select_untrained(joins: JoinMap) -> JoinMap:
    return joins.select_rows(joins.step_weights == 0)


def mark_trainers(joins: JoinMap, author_ids: Array) -> JoinMap:
    """Return the untrained joins of the ascending `author_ids`, with their joined weight as their `step_weight`.

    Every peer derives this from the branches, so it needs no message. Any recorded weight has a later version.
    """
    if not (len(author_ids) and (untrained := select_untrained(joins))):
        return JoinMap()
    indexes = np.minimum(author_ids.searchsorted(untrained.ids), len(author_ids) - 1)
    rows = untrained.rows[author_ids[indexes] == untrained.ids]
    rows[:, _STEP_WEIGHT] = _compute_joined_weights(rows).view("<u8")
    return JoinMap(rows.tobytes(), joins.word_count)


def encode_joins(joins: Mapping[JoinId, Join]) -> bytes:
    """Return the rows of `joins` and then a byte with their `word_count`, or nothing if there are none."""
    packed = JoinMap.from_mapping(joins)
    return packed.data + bytes([packed.word_count]) if packed else b""


def pack_joins(joins: JoinMap) -> bytes:
    """Return an encoding for the wire, which for many joins has about a third of the size of `encode_joins`."""
    if len(joins) < MIN_PACKED_ROW_COUNT:
        return encode_joins(joins)
    return pack_columns(joins.data, 8 * joins.word_count) + bytes([joins.word_count + _PACKED_FLAG])


def decode_joins(data: Buffer) -> JoinMap:
    """Invert `encode_joins` or `pack_joins`, or raise ProtocolError."""
    if not len(data):
        return JoinMap()
    if _MIN_WORD_COUNT <= (word_count := data[-1] - _PACKED_FLAG) <= _MAX_WORD_COUNT:
        try:
            joins = JoinMap(unpack_columns(data[:-1], 8 * word_count), word_count)
        except ValueError as error:
            raise ProtocolError(f"a list of joins is malformed: {error}") from error
    else:
        joins = JoinMap(bytes(data[:-1]), data[-1])
    joins.check_invariants()
    return joins


def _encode_row(join_id: JoinId, join: Join) -> bytes:
    high, low = divmod(join.generation_number, 2**32)
    fields = join.version, low, join.step_weight, join.peer_id, high, join.name_version
    return _ROW.pack(join_id, join.weight_units.to_bytes(16, "little"), *fields) + join.name.encode()


def _compute_joined_weights(rows: Array) -> Array:
    weights: Array = np.minimum(rows[:, _WEIGHT_HIGH] + rows[:, _WEIGHT_LOW] * 2.0**-64, MAX_JOINED_WEIGHT)
    return weights


def _mix_words(words: Array) -> Array:
    words = (words ^ words >> 32) * _MIX_FACTOR
    mixed: Array = words ^ words >> 29
    return mixed
