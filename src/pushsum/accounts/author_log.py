"""The originals that an author keeps for one stripe, until they are final.

A saved update takes the next label, and is added to the unsealed mass. Sealing rounds that mass once, and makes it an
entry with all labels since the last one. What rounding leaves stays unsealed, and so enters the next entry.
"""

from collections.abc import Container, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Annotated

import numpy as np

from pushsum.accounts.account import Remainder
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import (
    UNKNOWN_ACCOUNT_ID,
    Heights,
    Identifier,
    Lane,
    SharedModel,
    SignedWeightUnits,
    Sum,
    SumHeader,
    Term,
    add_masses,
    compact_mass,
    compute_model_digest,
    create_zero_mass,
    decode_mass,
    merge_heights,
)
from pushsum.base.arrays import Array, Bounds, Float64Array
from pushsum.base.constraints import Range, check_range
from pushsum.tensors.arithmetic import round_to_float32, scale_and_add

Label = Annotated[int, Range(0, 2**62 - 1)]
# The first and the last update index, inclusive. Index 0 is the join.
IndexRange = tuple[int, int]
_MAX_UNLISTED_COUNT = 3


def unite_ranges(ranges: list[IndexRange | None]) -> IndexRange | None:
    """Return the smallest range that has all of `ranges`."""
    indexes = [index for each in ranges for index in each or ()]
    return (min(indexes), max(indexes)) if indexes else None


@dataclass(frozen=True)
class EntryId:
    """The labels from `start` up to `stop` of one author."""

    author_id: Identifier
    start: Label
    stop: Label

    @cached_property
    def manifest(self) -> Manifest:
        return Manifest.from_range(self.author_id, self.start, self.stop)

    def count_in(self, manifest: Manifest) -> int:
        return manifest.count_labels(self.author_id, self.start, self.stop)

    def is_in(self, manifest: Manifest, tolerance: float = 0.0) -> bool:
        """Return whether `manifest` lacks at most the fraction `tolerance` of the entry."""
        return sum(part.fraction for part in self.list_missing_parts(manifest)) <= tolerance

    def list_missing_parts(self, manifest: Manifest) -> list[Part]:
        return manifest.list_missing_parts(Part(self.author_id, self.start, self.stop))

    def find_missing(self, manifest: Manifest) -> Manifest:
        """Return the units of the entry that `manifest` lacks."""
        return Manifest.from_parts(self.list_missing_parts(manifest))

    def conflicts_with(self, manifest: Manifest) -> bool:
        """Return whether `manifest` has a unit for some of the entry's labels, and not for the others."""
        if manifest.parts:
            return self.find_missing(manifest).overlaps(manifest)
        return 0 < self.count_in(manifest) < self.stop - self.start

    def check_invariants(self) -> None:
        check_range("EntryId.start", self.start, 0, self.stop - 1)


@dataclass(frozen=True)
class Entry:
    entry_id: EntryId
    lane: Lane
    # Not 0 only for a join, or for mass from an upgrade.
    weight_units: SignedWeightUnits
    # False for a join or a rounding remainder, neither of which hides an update in a sum.
    has_update: bool
    # The encoded mass, or the raw values of a shared model. Every retry sends the same values.
    data: bytes
    # Every slot that it has been sent to.
    slots: Heights = field(default_factory=dict)
    # This disk's receipts that it stands for. None for a rounding remainder, and for a leaver's entry.
    update_indexes: IndexRange | None = None
    # Until its first upload, the first of the labels that its run has skipped just before it. See `labels.py`.
    gap_start: Label | None = None

    @property
    def header(self) -> SumHeader:
        return SumHeader(self.entry_id.manifest, self.weight_units)

    @cached_property
    def model_digest(self) -> int:
        return compute_model_digest(self.data) if self.lane is Lane.SHARED_MODEL else 0

    def is_gap_partly_in(self, manifest: Manifest) -> bool:
        author_id, start, stop = self.entry_id.author_id, self.gap_start, self.entry_id.start
        return start is not None and 0 < manifest.count_labels(author_id, start, stop) < stop - start

    def decode_sum(self, bounds: Bounds) -> Sum:
        if self.lane is Lane.SHARED_MODEL:
            return Sum(self.header, shared_model=SharedModel.from_bytes(self.data, bounds[-1], self.weight_units))
        return Sum.from_lane(self.header, self.lane, decode_mass(self.data, bounds))

    def list_missing_terms(self, manifest: Manifest, bounds: Bounds) -> list[Term]:
        """Return the units that `manifest` lacks. A shared model is sent as zeros."""
        mass = np.zeros(bounds[-1]) if self.lane is Lane.SHARED_MODEL else decode_mass(self.data, bounds)
        return [Term(part, self.weight_units, mass) for part in self.entry_id.list_missing_parts(manifest)]


@dataclass(frozen=True, slots=True, eq=False)
class AuthorLog:
    entries: tuple[Entry, ...] = ()
    # The unsealed mass has the labels from `sealed_label` up to `next_label`.
    sealed_label: int = 0
    next_label: int = 0
    # The unsealed mass without `first_update`.
    stored_mass: Float64Array = field(default_factory=create_zero_mass)
    unsealed_indexes: IndexRange | None = None
    # Blocks of this peer that count its own entries and are on no other disk yet, and the updates that they made final.
    unreplicated: Heights = field(default_factory=dict)
    unreplicated_indexes: IndexRange | None = None
    # Whether it has ever had an update. Until then, the unsealed mass is only the remainder of the join.
    has_had_update: bool = False
    # What rounding has left of a joined model that is not final yet, as float32. The unsealed mass has had it too.
    join_remainder: Array = field(default_factory=create_zero_mass)
    # Only disk format 3 has used it.
    needs_adoption: bool = False
    # If only one update is unsealed, its values as they were submitted, and their factor. That saves a float64 copy.
    first_update: Array = field(default_factory=create_zero_mass)
    first_factor: float = 1.0
    # By block id, the encoded remainders of rounded blocks that this peer keeps, as their owner or for that.
    block_remainders: dict[Identifier, bytes] = field(default_factory=dict)
    # `Entry.gap_start` for the unsealed mass.
    gap_start: Label | None = None
    # The last entry with updates when this directory was found to be a copy.
    copied_id: EntryId | None = None
    # The entries, not final at that time, that the replica has counted.
    counted_ids: tuple[EntryId, ...] = ()
    # How many updates the batch of the last one has saved, and that number for the last update of `copied_id`.
    batch_update_count: int = 1
    copied_batch_update_count: int = 1

    @property
    def unsealed_mass(self) -> Float64Array:
        if not len(self.first_update):
            return self.stored_mass
        return scale_and_add(self.first_update, np.multiply, self.first_factor, self.stored_mass)

    def replace_unsealed_mass(self, mass: Float64Array) -> "AuthorLog":
        return replace(self, stored_mass=mass, first_update=create_zero_mass())

    def add_mass(self, values: Array, indexes: IndexRange, min_label: int = 0, factor: float = 1.0) -> "AuthorLog":
        """Give the mass `values * factor` the next label."""
        if self.unsealed_indexes is None and not len(self.first_update):
            log = replace(self, first_update=values, first_factor=factor)
        else:
            mass = self.unsealed_mass
            log = self.replace_unsealed_mass(scale_and_add(values, np.multiply, factor, mass) if len(values) else mass)
        return replace(
            log,
            next_label=max(self.next_label + 1, min_label),
            unsealed_indexes=unite_ranges([self.unsealed_indexes, indexes]),
            has_had_update=self.has_had_update or indexes[1] > 0,
        )

    def skip_labels(self, start: int) -> "AuthorLog":
        """Let the next entry begin at `start`, unless it has begun."""
        if self.unsealed_indexes is not None or start <= self.next_label:
            return self
        return replace(self, sealed_label=start, next_label=start, gap_start=self.sealed_label)

    def seal_entry(self, author_id: int, lane: Lane, weight_units: int, data: bytes, bounds: Bounds) -> "AuthorLog":
        """Move the mass that `data` encodes from the unsealed mass to a new entry."""
        stop, indexes = max(self.next_label, self.sealed_label + 1), self.unsealed_indexes
        has_update = lane is Lane.UPDATE and bool(indexes and indexes[1])
        entry_id = EntryId(author_id, self.sealed_label, stop)
        entry = Entry(entry_id, lane, weight_units, has_update, data, {}, indexes, self.gap_start)
        sealed_mass = create_zero_mass() if lane is Lane.SHARED_MODEL else decode_mass(data, bounds)
        remainder = self.unsealed_mass
        if len(sealed_mass):
            remainder = np.subtract(remainder if len(remainder) else 0.0, sealed_mass, out=sealed_mass)
        log = self.replace_unsealed_mass(compact_mass(remainder))
        return replace(
            log,
            entries=(*self.entries, entry),
            sealed_label=stop,
            next_label=stop,
            unsealed_indexes=None,
            gap_start=None,
        )

    def replace_mass(self, entry_id: EntryId, lane: Lane, data: bytes) -> "AuthorLog":
        entries = (replace(each, lane=lane, data=data) if each.entry_id == entry_id else each for each in self.entries)
        return replace(self, entries=tuple(entries))

    def round_shared_model(self, entry_id: EntryId, data: bytes, bounds: Bounds) -> "AuthorLog":
        """Replace the values of the shared model `entry_id` by the rounded mass in `data`, and keep the remainder."""
        shared = next(each for each in self.entries if each.entry_id == entry_id).decode_sum(bounds).shared_model
        assert shared is not None
        remainder = shared.compute_mass() - decode_mass(data, bounds)
        log = replace(self.replace_mass(entry_id, Lane.MODEL, data), join_remainder=round_to_float32(remainder))
        return log.replace_unsealed_mass(compact_mass(add_masses(self.unsealed_mass, remainder)))

    def drop_join_remainder(self) -> "AuthorLog":
        """Return the log for a swarm that has trained. No joined model counts there, but its remainder would."""
        is_only_remainder = not self.has_had_update and self.unsealed_indexes is None
        if not len(self.stored_mass if is_only_remainder else self.join_remainder):
            return self
        mass = create_zero_mass() if is_only_remainder else add_masses(self.unsealed_mass, -self.join_remainder)
        return replace(self.replace_unsealed_mass(mass.astype(np.float64)), join_remainder=create_zero_mass())

    def add_remainder(self, block_id: int, data: bytes, listed_ids: Container[int]) -> "AuthorLog":
        """A copy can arrive before its block, or without one, so a few that are not in `listed_ids` are kept."""
        dropped_ids = [key for key in self.block_remainders if key not in listed_ids][:-_MAX_UNLISTED_COUNT]
        log = self.drop_remainders(dropped_ids)
        return replace(log, block_remainders=log.block_remainders | {block_id: data})

    def drop_remainders(self, block_ids: Container[int]) -> "AuthorLog":
        remainders = {key: data for key, data in self.block_remainders.items() if key not in block_ids}
        return replace(self, block_remainders=remainders)

    def list_remainder_entries(self, listed: Mapping[int, Remainder]) -> list[Entry]:
        """Return the entries that the kept remainders among `listed` stand for."""
        return [
            Entry(
                EntryId(each.author_id, each.label, each.label + 1), Lane.UPDATE, 0, False, self.block_remainders[key]
            )
            for key, each in listed.items()
            if key in self.block_remainders
        ]

    def add_slots(self, entry_ids: tuple[EntryId, ...], slots: Heights) -> "AuthorLog":
        entries = (
            replace(entry, slots=merge_heights(entry.slots, slots)) if entry.entry_id in entry_ids else entry
            for entry in self.entries
        )
        return replace(self, entries=tuple(entries))

    def forget_gaps(self, entry_ids: tuple[EntryId, ...]) -> "AuthorLog":
        """The author has caught up and sends these entries, so it has seen the other labels in their gaps."""
        entries = (replace(each, gap_start=None) if each.entry_id in entry_ids else each for each in self.entries)
        return replace(self, entries=tuple(entries))

    def has_labels_in_gap(self, author_id: int, manifest: Manifest) -> bool:
        """Return whether `manifest` has a label of `author_id` that this disk has skipped, and so of another disk."""
        gaps = [(self.gap_start, self.sealed_label)]
        gaps += [(each.gap_start, each.entry_id.start) for each in self.entries if each.entry_id.author_id == author_id]
        return any(start is not None and manifest.touched.count_labels(author_id, start, stop) for start, stop in gaps)

    def clear_copy_doubts(self, manifest: Manifest) -> "AuthorLog":
        """Lift the doubt from the entries that the other disk lacks: those after a gap in which it has labels."""
        first = next((each.entry_id for each in self.entries if each.is_gap_partly_in(manifest)), None)
        if first is None or self.copied_id is not None:
            return self
        entries = (
            replace(each, slots={key: height for key, height in each.slots.items() if key != UNKNOWN_ACCOUNT_ID})
            if each.gap_start is not None
            and each.entry_id.author_id == first.author_id
            and each.entry_id.start >= first.start
            else each
            for each in self.entries
        )
        return replace(self, entries=tuple(entries))

    def add_entry(self, entry: Entry) -> "AuthorLog":
        return self if entry.entry_id in self.list_entry_ids() else replace(self, entries=(*self.entries, entry))

    def trim_copied_entry(self, manifest: Manifest) -> "AuthorLog":
        """Take the labels of its last batch from the entry `copied_id`, if `manifest` conflicts only with those.

        The copy was then made before that batch was synced, and the original has lost it in a power failure. Its
        updates were never acknowledged, so they may count or not, whereas new labels would repeat those before them.
        """
        if (old := self.copied_id) is None or not old.conflicts_with(manifest):
            return self
        new = replace(old, stop=old.stop - self.copied_batch_update_count)
        if new.stop <= new.start or new.conflicts_with(manifest):
            return self
        entries = tuple(replace(each, entry_id=new) if each.entry_id == old else each for each in self.entries)
        return replace(self, entries=entries, copied_id=None)

    def drop_final_entries(self, final_manifest: Manifest, bounds: Bounds) -> "AuthorLog":
        """Drop the entries that are in `final_manifest`, or conflict with it.

        An entry conflicts with it if an unnoticed copy of this disk has issued some of its labels for other
        updates. Its mass is then unsealed again, and gets new labels.
        """
        dropped = [
            entry
            for entry in self.entries
            if entry.entry_id.is_in(final_manifest) or entry.entry_id.conflicts_with(final_manifest)
        ]
        if not dropped:
            return self
        log = replace(self, entries=tuple(entry for entry in self.entries if entry not in dropped))
        if not any(entry.weight_units for entry in log.entries):
            log = replace(log, join_remainder=create_zero_mass())
        for entry in dropped:
            if entry.has_update and entry.update_indexes and not entry.entry_id.is_in(final_manifest):
                for term in entry.list_missing_terms(final_manifest, bounds):
                    log = log.add_mass(term.compute_mass(), entry.update_indexes)
        return log

    def mark_replicated(self, account_ids: set[int]) -> "AuthorLog":
        remaining = {key: height for key, height in self.unreplicated.items() if key not in account_ids}
        return replace(
            self, unreplicated=remaining, unreplicated_indexes=self.unreplicated_indexes if remaining else None
        )

    def list_unfinished_indexes(self) -> list[IndexRange]:
        """Return the ranges of update indexes that the loss of this disk might remove from the average."""
        ranges = (*(entry.update_indexes for entry in self.entries), self.unsealed_indexes, self.unreplicated_indexes)
        return [each for each in ranges if each is not None]

    def list_entry_ids(self) -> tuple[EntryId, ...]:
        return tuple(entry.entry_id for entry in self.entries)

    def list_missing_indexes(self, manifest: Manifest, tolerance: float = 0.0) -> list[IndexRange]:
        """Return the ranges of this disk's update indexes of which `manifest` lacks more than `tolerance`."""
        ranges = [entry.update_indexes for entry in self.entries if not entry.entry_id.is_in(manifest, tolerance)]
        return [each for each in (*ranges, self.unsealed_indexes) if each is not None]
