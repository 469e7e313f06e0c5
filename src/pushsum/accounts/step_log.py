"""The training steps that an author keeps for one stripe, until its replica has them.

A saved step never changes. It can become stale only until its first upload in any stripe, so a stale step is in no sum.
An upload starts at the stop that the replica has, so a dropped step leaves no gap, and an author's labels in a branch
are one range, apart from the gaps of `labels.py`, and those after a change of origin.
Only a step that is lent to a batch of slow trainers can be published after later ones.
In pairs, a block can have only a part of an entry. The entry then stays, and its rest precedes all later steps.
"""

from dataclasses import dataclass, field, replace
from itertools import takewhile

from pushsum.accounts.author_divisors import AuthorDivisors
from pushsum.accounts.author_log import IndexRange, Label, unite_ranges
from pushsum.accounts.cohorts import StepBase
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part, find_author_parts
from pushsum.accounts.sums import Heights, create_zero_mass
from pushsum.base.arrays import Array
from pushsum.compression.projection import Projection

# Each takes memory and disk space until all stripes have published it.
MAX_PENDING_STEP_COUNT = 64
# One stripe can publish all pending steps before another does, and as many can be dropped meanwhile.
_MAX_OUTCOME_COUNT = 2 * MAX_PENDING_STEP_COUNT


@dataclass(frozen=True, slots=True)
class StepEntry:
    author_id: int
    stop: Label
    weight_units: int
    # The encoded product of the step and its weight.
    data: bytes
    # Only disk format 3 has added several steps to one entry.
    update_indexes: IndexRange
    # `Progress.step_block_count` and the local time when it was saved.
    base_block_count: int
    saved_at: float
    # For each segment, the grid's step and a bound on the mass in its whole tensor. A bound for the segment alone would
    # show an aggregator who has changed the rows of a rare word.
    grid_steps: tuple[float, ...] = ()
    peaks: tuple[float, ...] = ()
    # The fraction of it that the replica has, and the factor of its mass in the progress so far.
    published_fraction: float = 0.0
    # It is None if the divisor of a block with the step is unknown, or if its uploads may differ in scale.
    factor: float | None = 0.0
    # The stop of the author's previous step.
    start: Label = 0
    # Empty unless it may be compressed. For each segment, the RMS of the mass in its whole tensor.
    rms: tuple[float, ...] = ()
    # No upload of a lent entry has rows of the remainder, since the steps that pass it do.
    is_lent: bool = False
    # Its origin is incompatible with the replica's present one, so it is dropped like a stale step.
    has_other_origin: bool = False
    # Nonzero once any stripe has uploaded it: the stop of that upload.
    upload_stop: Label = field(default=0, compare=False)
    # Only disk format 3 has used it.
    prefix_stop: Label = 0
    # None if it was saved in disk format 3.
    base: StepBase | None = None
    # Whether `data` includes what was `StepLog.remainder`.
    has_remainder: bool = False
    # The newest base that it can have. `base` is the oldest, if its author has announced several.
    last_base_step_count: int = 0
    # Whether the step is 0 in every stripe.
    is_zero: bool = False
    # `StepLog.gap_stop` when it was saved.
    gap_stop: Label = 0

    def count_halvings(self, max_weight_units: int | None) -> int:
        """Return how often an upload must halve the weight and the mass. A power of two keeps the mass on a grid."""
        return 0 if max_weight_units is None else ((self.weight_units - 1) // max_weight_units).bit_length()

    def list_rests(self, manifest: Manifest) -> list[Part]:
        """Return what `manifest` lacks of the upload of this entry, if it has a part of one."""
        parts = [each for each in find_author_parts(manifest.parts, self.author_id) if self.stop <= each.stop]
        return manifest.list_missing_parts(Part(*parts[0][:3])) if parts and parts[0].start < self.stop else []

    def has_published_prefix(self, manifest: Manifest) -> bool:
        """Return whether this is a sum of steps, of which a copy of the disk has published only the earlier ones."""
        first_index, last_index = self.update_indexes
        return first_index < last_index and self.start < manifest.get_stop(self.author_id) < self.stop

    def record_publication(self, manifest: Manifest, divisor: float | None) -> "StepEntry":
        """Return the entry with the units that `manifest` has. A block with `divisor` has added the new ones."""
        if not manifest.touched.count_labels(self.author_id, self.stop - 1, self.stop):
            return self
        fraction = 1.0 - sum(part.fraction for part in self.list_rests(manifest))
        factor = None
        if divisor is not None and self.factor is not None:
            factor = self.factor + (fraction - self.published_fraction) / divisor
        return replace(self, published_fraction=fraction, factor=factor) if fraction > self.published_fraction else self


def combine_bounds(entries: list[StepEntry]) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """Return the `grid_steps` and the `peaks` of the sum of `entries`. A tensor of zeros has no grid."""
    columns = list(zip(*(zip(each.grid_steps, each.peaks, strict=True) for each in entries), strict=True))
    grid_steps = tuple(min((step for step, peak in column if peak), default=0.0) for column in columns)
    return grid_steps, tuple(sum(peak for _, peak in column) for column in columns)


def combine_rms(entries: list[StepEntry]) -> tuple[float, ...]:
    """Return the `rms` of the sum of `entries`, which is empty unless each may be compressed."""
    return tuple(map(sum, zip(*(each.rms for each in entries), strict=False)))


@dataclass(frozen=True, slots=True)
class SparseUpload:
    # That of its first entry.
    stop: Label
    projection: Projection


@dataclass(frozen=True, slots=True, eq=False)
class StepLog:
    entries: tuple[StepEntry, ...] = ()
    # The greatest stop that this disk has issued under its present peer id.
    issued_label: int = 0
    # For the latest entries that have left the log: their `factor`, which is 0 if they were dropped whole.
    outcomes: tuple[tuple[IndexRange, float | None], ...] = ()
    # The last block of this peer that has its own steps and is on no other disk yet, and those steps.
    unreplicated: Heights = field(default_factory=dict)
    unreplicated_indexes: IndexRange | None = None
    # The mass of the rows of published steps that their blocks did not have. Empty stands for zeros.
    remainder: Array = field(default_factory=create_zero_mass)
    # The largest divisor of those blocks. It is scaled down together with `remainder`.
    remainder_divisor: float = 0.0
    # The `base_block_count` of the last step.
    last_step_block_count: int = 0
    # How often a branch with an incompatible origin has replaced the stripe's model.
    origin_change_count: int = 0
    # Only disk format 3 has used it.
    dropped: tuple[StepEntry, ...] = ()
    # The latest steps that were dropped although an upload of them may still count.
    uncertain_indexes: tuple[int, ...] = ()
    # The uploads of `entries` that may still be published with only some rows.
    sparse_uploads: tuple[SparseUpload, ...] = ()
    # The unsent rows of a lent step, while later steps are in `sparse_uploads`. Those uploads do not have them.
    lent_rows: Array = field(default_factory=create_zero_mass)
    # The `StepBase.step_count` of the last steps that have added to `remainder`.
    remainder_step_count: int = 0
    # The number of steps that were saved since a sparse block last had one.
    steps_since_sparse_block: int = 0
    # The label just below this one is unused, and no upload of a later step starts before it. 0 stands for no gap.
    gap_stop: int = 0
    # The last `Heartbeat.training_weight` while a step was announced or pending whose base had no block.
    training_weight: float = 0.0

    def add_entry(self, entry: StepEntry) -> "StepLog":
        return replace(
            self,
            entries=(*self.entries, replace(entry, start=self.issued_label, gap_stop=self.gap_stop)),
            issued_label=entry.stop,
            last_step_block_count=entry.base_block_count,
            steps_since_sparse_block=self.steps_since_sparse_block + 1,
        )

    def find_entry(self, update_index: int) -> StepEntry | None:
        entries = (each for each in self.entries if each.update_indexes[0] <= update_index <= each.update_indexes[1])
        return next(entries, None)

    def has_published(self, update_index: int) -> bool:
        """Return whether the replica has any part of the saved step `update_index`."""
        entry = self.find_entry(update_index)
        return self.find_factor(update_index) != 0 if entry is None else entry.published_fraction > 0

    def select_upload(self, manifest: Manifest, lent_count: int, max_count: int) -> tuple[list[StepEntry], Part] | None:
        """Return up to `max_count` entries after the first `lent_count`, and the next part that `manifest` lacks."""
        candidates = self.entries[lent_count : lent_count + max_count]
        if not (entries := list(takewhile(lambda entry: not entry.has_published_prefix(manifest), candidates))):
            return None
        first, author_id = entries[0], entries[0].author_id
        entries = [entry for entry in entries if (entry.author_id, entry.gap_stop) == (author_id, first.gap_stop)]
        if rests := first.list_rests(manifest):
            return [entry for entry in entries if entry.stop <= rests[0].stop], rests[0]
        lent_stops = [entry.stop for entry in self.entries[:lent_count] if entry.author_id == author_id]
        # A receipt shows a published step as discarded by the absence of its label.
        min_start = first.start if self.origin_change_count else 0
        if (start := max([manifest.get_stop(author_id), first.gap_stop, min_start, *lent_stops])) >= first.stop:
            return [first], Part(author_id, first.start, first.stop)
        return entries, Part(author_id, start, entries[-1].stop)

    def map_block_divisor(self, manifest: Manifest, divisor: float, peer_id: int) -> dict[int, float]:
        """Return the `divisors` of `drop_published` for a block with `divisor`, whose branch has `manifest`.

        If another copy of the disk has published later steps of an author, it may have dropped this one's.
        """
        stops = {each.author_id: each.stop for each in self.entries}
        known_ids = {key for key, stop in stops.items() if key == peer_id or manifest.get_stop(key) <= stop}
        return {each.stop: divisor for each in self.entries if each.author_id in known_ids}

    def map_branch_divisors(self, manifest: Manifest, divisors: AuthorDivisors, peer_id: int) -> dict[int, float]:
        """Return the `divisors` of `drop_published` for a whole branch, which shows each author's last block.

        All uploads of a disk since its replica's last block overlap, so at most one counts, beside a lent one.
        """
        result: dict[int, float] = {}
        added = [each for each in self.entries if each.record_publication(manifest, None) is not each]
        for author_id in {each.author_id for each in added}:
            entries = [each for each in added if each.author_id == author_id]
            is_one_upload = len(entries) == 1 or (author_id == peer_id and not any(each.is_lent for each in entries))
            if is_one_upload and (divisor := divisors.find_divisor(manifest, author_id)) is not None:
                known = self.map_block_divisor(manifest, divisor, peer_id)
                result |= {each.stop: divisor for each in entries if each.stop in known}
        return result

    def drop_published(self, manifest: Manifest, divisors: dict[int, float], own_head: Heights | None) -> "StepLog":
        """Drop the entries that `manifest` has whole. `own_head` is the new block, if this peer wrote it.

        `divisors` has, by its stop, that of the block which has added each entry.
        """
        entries = tuple(entry.record_publication(manifest, divisors.get(entry.stop)) for entry in self.entries)
        published = [entry for entry in entries if entry.published_fraction == 1]
        log = (self if entries == self.entries else replace(self, entries=entries)).remove_entries(published)
        if own_head is None or not (published or log.unreplicated):
            return log
        indexes = unite_ranges([log.unreplicated_indexes, *(entry.update_indexes for entry in published)])
        return replace(log, unreplicated=own_head if published else log.unreplicated, unreplicated_indexes=indexes)

    def drop_remainder(self) -> "StepLog":
        return replace(self, remainder=create_zero_mass(), lent_rows=create_zero_mass())

    def record_origin_change(self) -> "StepLog":
        entries = tuple(replace(entry, has_other_origin=True) for entry in self.entries)
        count = self.origin_change_count + 1
        return replace(self.drop_remainder(), entries=entries, origin_change_count=count)

    def lend_entry(self, index: int) -> "StepLog":
        lent = replace(self.entries[index], is_lent=True)
        return replace(self, entries=(*self.entries[:index], lent, *self.entries[index + 1 :]))

    def mark_uploaded(self, author_id: int, start: int, stop: int, *, is_scaled: bool = False) -> "StepLog":
        """Note that an upload has the entries of `author_id` from `start` up to `stop`."""
        entries = (
            replace(each, upload_stop=max(each.upload_stop, stop), factor=None if is_scaled else each.factor)
            if each.author_id == author_id and start < each.stop <= stop
            else each
            for each in self.entries
        )
        return replace(self, entries=tuple(entries))

    def drop_step(self, update_index: int, peer_id: int) -> "StepLog":
        """Another disk may upload a step whose author is not `peer_id`. An upload counts if its origin later wins."""
        if (entry := self.find_entry(update_index)) is None:
            return self
        log = self.remove_entries([entry])
        if not entry.upload_stop and entry.author_id == peer_id:
            return log
        return replace(log, uncertain_indexes=(*log.uncertain_indexes, update_index)[-_MAX_OUTCOME_COUNT:])

    def mark_replicated(self) -> "StepLog":
        return replace(self, unreplicated={}, unreplicated_indexes=None)

    def find_factor(self, update_index: int) -> float | None:
        outcomes = reversed(self.outcomes)
        return next((factor for (first, last), factor in outcomes if first <= update_index <= last), None)

    def has_forgotten(self, update_index: int) -> bool:
        """Return whether that step is older than all `outcomes`."""
        return bool(self.outcomes) and all(update_index < first for (first, _), _ in self.outcomes)

    def list_unfinished_indexes(self) -> list[IndexRange]:
        """Return the ranges of update indexes that the loss of this disk might remove from the progress."""
        ranges = (*(entry.update_indexes for entry in self.entries), self.unreplicated_indexes)
        return [each for each in ranges if each is not None]

    def remove_entries(self, dropped: list[StepEntry]) -> "StepLog":
        if not dropped:
            return self
        outcomes = (*self.outcomes, *((entry.update_indexes, entry.factor) for entry in dropped))[-_MAX_OUTCOME_COUNT:]
        return replace(self, entries=tuple(each for each in self.entries if each not in dropped), outcomes=outcomes)
