"""The trainers that have announced themselves to the owner of one stripe.

| A trainer that | Counts in the divisor of |
|---|---|
| renews its announcement in time | every block |
| is silent, with a step that is announced or saved | blocks with a step whose base it may share, for K rounds |
| has withdrawn, or is silent otherwise | no block |

An offer costs one dict entry, and a block one pass over the table.
"""

import heapq
from dataclasses import dataclass, replace

import numpy as np

from pushsum.accounts.branches import Progress
from pushsum.accounts.cohorts import MAX_COHORT_WEIGHT, Cohort, find_first_cohort, find_peak_weight
from pushsum.accounts.manifest import Manifest, unite_manifests
from pushsum.accounts.sums import SumHeader
from pushsum.base.weights import MAX_JOINED_WEIGHT, to_float
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.wire.messages.offers import Announcement, EntryOffer

_MAX_TRAINER_COUNT = 200_000
_ROW = np.dtype([("peer_id", "<u8"), ("weight", "<f8"), ("age_s", "<f4"), ("is_first", "?")])


@dataclass(slots=True)
class Trainer:
    announcement: Announcement
    received_at: float
    silent_at: float
    # Those of its saved steps.
    manifest: Manifest
    step_weight: float = 0.0
    is_slow: bool = False
    # By how much `step_weight` exceeds what the first block after its base has reserved for it.
    excess_weight: float = 0.0
    # Once a block has found it silent, the latest base that it can have.
    max_base_step_count: int | None = None

    @property
    def weight(self) -> float:
        return max(self.step_weight, self.announcement.next_weight)

    def is_pending(self, progress: Progress) -> bool:
        """Return whether a step of it is known to be on its way, as opposed to expected."""
        return self.announcement.is_explicit or bool(self.manifest and not self.manifest.overlaps(progress.manifest))


@dataclass(frozen=True, slots=True)
class Participants:
    """The trainers that one block counts."""

    cohort: Cohort
    # Their weight now, and the least divisor that keeps the block's steps within the mean of those from their bases.
    weight: float
    min_divisor: float
    peer_ids: set[int]


class TrainerTable:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # By peer id.
        self._trainers: dict[int, Trainer] = {}

    def record_offer(self, offer: EntryOffer, progress: Progress, timeout_s: float) -> None:
        """`timeout_s` is how long an offer may take to arrive."""
        if (announcement := offer.announcement) is None:
            return
        previous, now = self._trainers.pop(offer.author.peer_id, None), self._clock.now
        if not (offer.step_weight or announcement.next_weight) or len(self._trainers) >= _MAX_TRAINER_COUNT:
            return
        silent_at = now + (announcement.renewal_rounds + 1) * self._clock.period_s + timeout_s
        trainer = Trainer(announcement, now, silent_at, offer.manifest, offer.step_weight, offer.is_slow)
        self._trainers[offer.author.peer_id] = trainer
        if (base := announcement.base) is None or offer.step_weight <= base.announced_weight:
            return
        if previous and (previous.announcement.base, previous.step_weight) == (base, offer.step_weight):
            trainer.excess_weight = previous.excess_weight
        elif cohort := find_first_cohort(progress.cohorts, base.step_count):
            reserved_weight = cohort.compute_reserved_weight(base.announced_weight, is_first=base.is_first)
            trainer.excess_weight = max(0.0, offer.step_weight - reserved_weight)

    def list_responsive(self) -> list[Trainer]:
        now = self._clock.now
        return [each for each in self._trainers.values() if now < each.silent_at]

    def count_participants(self, header: SumHeader, base_step_count: int, progress: Progress) -> Participants:
        """Count the trainers for the block after `progress` with the steps in `header`.

        `base_step_count` is the oldest base that the offers of its collection had.
        """
        self._expire_trainers(progress)
        author_ids, block_weight = set(header.manifest.list_author_ids()), to_float(header.weight_units)
        authors, others = list[Trainer](), dict[int, Trainer]()
        for peer_id, trainer in self._trainers.items():
            # A copy of a disk offers the steps that it has inherited under a new peer id.
            if peer_id in author_ids or (trainer.manifest and trainer.manifest.list_author_ids()[0] in author_ids):
                authors.append(trainer)
            else:
                others[peer_id] = trainer
        bases = (base.step_count for each in authors if (base := each.announcement.base))
        base_step_count = min(base_step_count, min(bases, default=base_step_count))
        others = {
            key: each
            for key, each in others.items()
            if each.max_base_step_count is None or base_step_count <= each.max_base_step_count
        }
        cohort = _measure_first_steps(authors, progress.step_count)
        weight = block_weight + sum(
            max(each.step_weight, cohort.compute_reserved_weight(each.announcement.next_weight, is_first=True))
            if each.announcement.is_first
            else each.weight
            for each in others.values()
        )
        raised_weight, shared_weight = _weigh_later_steps(authors, block_weight)
        reserved_fraction = max(1 - sum(each.excess_weight for each in authors) / block_weight, 1 / MAX_COHORT_WEIGHT)
        min_divisor = find_peak_weight(progress.cohorts, base_step_count) / reserved_fraction
        min_divisor = max(min_divisor, weight + shared_weight)
        newest_base = _find_newest_base(authors, header.manifest, progress.step_count)
        cohort = replace(cohort, step_count=newest_base, weight=min(weight + raised_weight, MAX_COHORT_WEIGHT))
        return Participants(cohort, weight, min(min_divisor, MAX_COHORT_WEIGHT), author_ids | others.keys())

    def encode_pending(self, progress: Progress) -> bytes:
        """Return the trainers that the next owner must count even if they cannot reach it."""
        self._remove_stale_trainers()
        rows = [
            (key, each.weight, self._clock.now - each.received_at, each.announcement.is_first)
            for key, each in self._trainers.items()
            if each.max_base_step_count is None and each.is_pending(progress)
        ]
        return np.array(rows, _ROW).tobytes()

    def merge_pending(self, data: bytes, timeout_s: float) -> None:
        """Add the trainers from `encode_pending` that this table lacks. Raise ProtocolError if `data` is invalid."""
        if len(data) % _ROW.itemsize:
            raise ProtocolError(f"a list of trainers must have rows of {_ROW.itemsize} bytes, got {len(data)} bytes")
        rows, now = np.frombuffer(data, _ROW), self._clock.now
        if not ((rows["weight"] > 0) & (rows["weight"] <= MAX_JOINED_WEIGHT) & (rows["age_s"] >= 0)).all():
            raise ProtocolError(f"a trainer must have a weight in (0, {MAX_JOINED_WEIGHT:g}] and an age_s of 0 or more")
        silent_at, manifest = now + 2 * self._clock.period_s + timeout_s, Manifest()
        for peer_id, weight, age_s, is_first in rows[: _MAX_TRAINER_COUNT - len(self._trainers)].tolist():
            announcement = Announcement(weight, is_explicit=True, is_first=is_first)
            self._trainers.setdefault(peer_id, Trainer(announcement, now - age_s, silent_at, manifest))

    def clear(self) -> None:
        self._trainers = {}

    def _remove_stale_trainers(self) -> None:
        now, limit_s = self._clock.now, self._clock.staleness_limit_s
        self._trainers = {
            key: each for key, each in self._trainers.items() if now < max(each.silent_at, each.received_at + limit_s)
        }

    def _expire_trainers(self, progress: Progress) -> None:
        self._remove_stale_trainers()
        now = self._clock.now
        for peer_id, trainer in [(key, each) for key, each in self._trainers.items() if now >= each.silent_at]:
            if trainer.max_base_step_count is None:
                trainer.max_base_step_count = progress.step_count
                if not trainer.is_pending(progress):
                    del self._trainers[peer_id]


def _find_newest_base(authors: list[Trainer], manifest: Manifest, step_count: int) -> int:
    """Return the newest base of the steps in `manifest`, or `step_count` if one of them is in no offer of `authors`."""
    offered, _ = unite_manifests(each.manifest.touched for each in authors)
    if offered | manifest.touched != offered:
        return step_count
    return min(step_count, max(each.announcement.last_base_step_count for each in authors))


def _weigh_later_steps(authors: list[Trainer], block_weight: float) -> tuple[float, float]:
    """Return by how much the steps that `authors` have begun since their uploads outweigh those uploads.

    The second result has only those that may share their base with another author's step in the block.
    """
    # A step that is saved after an upload raises the `step_weight` of the next offer.
    unsent_weight = max(0.0, sum(each.step_weight for each in authors) - block_weight)
    newest = heapq.nlargest(2, authors, key=lambda each: each.announcement.last_base_step_count)
    raised_weights, shared_weights = [], []
    for author in (each for each in authors if each.step_weight):
        raised_weights.append(author.weight - author.step_weight)
        other, base = next((each for each in newest if each is not author), None), author.announcement.base
        if other and base and base.step_count < other.announcement.last_base_step_count:
            shared_weights.append(raised_weights[-1])
    return sum(raised_weights) + unsent_weight, sum(shared_weights) + unsent_weight * bool(shared_weights)


def _measure_first_steps(authors: list[Trainer], step_count: int) -> Cohort:
    """Return a cohort without a weight. First announcements are often guesses, and then all in the same wrong unit."""
    weights = [
        (each.step_weight, base.announced_weight)
        for each in authors
        if (base := each.announcement.base) and base.is_first and base.step_count >= step_count
    ]
    saved_weight, announced_weight = sum(each for each, _ in weights), sum(each for _, each in weights)
    if not saved_weight > announced_weight > 0:
        return Cohort(step_count, 0.0)
    return Cohort(step_count, 0.0, min(saved_weight / announced_weight, MAX_COHORT_WEIGHT), max(weights)[0])
