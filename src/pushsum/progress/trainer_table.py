"""The trainers that have announced themselves to the owner of one stripe.

| A trainer that | Counts in the divisor of |
|---|---|
| renews its announcement in time | every block |
| is silent or stopped, with an announced or saved step | blocks with a step whose base it may share, for K rounds |
| has withdrawn, or is silent otherwise | no block |

After a failover, one silent row stands for all trainers of the previous owner. The others count towards it, unless
they are new.

Each trainer is a packed row. An offer replaces one, and a block or a total reads all of them as one array.
"""

import math
import struct
from dataclasses import dataclass, replace

import numpy as np

from pushsum.accounts.branches import Progress
from pushsum.accounts.cohorts import MAX_COHORT_WEIGHT, Cohort, StepBase, find_first_cohort, find_peak_weight
from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.sums import SumHeader
from pushsum.base.arrays import Array
from pushsum.base.weights import MAX_JOINED_WEIGHT, to_float
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.wire.messages.offers import EntryOffer

_MAX_TRAINER_COUNT = 200_000
# A block may exceed the mean of a base by this much. Otherwise one heavier step would shorten 20,000 others.
MAX_EXCESS_FRACTION = 1e-3
_FIELD_FORMATS = {
    # The first block of each base from this one on counts `Announcement.next_weight`, which follows.
    "counted_step_count": "q",
    "next_weight": "d",
    # When an explicit announcement with `is_new` has created the row, or -inf.
    "created_at": "d",
    "peer_id": "Q",
    # That of its saved steps. A copy of a disk offers the steps that it has inherited under a new peer id.
    "author_id": "Q",
    "received_at": "d",
    "silent_at": "d",
    # Once a block has found it silent, the latest base that it can have.
    "max_base_step_count": "q",
    "step_weight": "d",
    # By how much `step_weight` exceeds what the first block after its base has reserved for it.
    "excess_weight": "d",
    "is_slow": "?",
    # The rest is its `Announcement`, except that `announced_weight` includes a rise that has arrived in time.
    "is_explicit": "?",
    "is_first": "?",
    "last_base_step_count": "q",
    "base_step_count": "q",
    "announced_weight": "d",
    "is_first_base": "?",
}
_ROW = struct.Struct("<" + "".join(_FIELD_FORMATS.values()))
_NEXT_STEP = struct.Struct("<qdd")
_ROW_DTYPE = np.dtype([(name, f"<{code}") for name, code in _FIELD_FORMATS.items()])
# Above every step count. It stands for an absent `max_base_step_count` or base.
_UNLIMITED = 2**63 - 1
# The peer id of the row for the trainers of a previous owner.
_LOST_ID = 2**64 - 1
_NO_BASE = StepBase(_UNLIMITED, 0.0)
# A row of `TrainerList.data`. `remaining_s` is the time until the trainer counts as silent.
_TRANSFER_DTYPE = np.dtype(
    [
        ("peer_id", "<u8"),
        ("weight", "<f8"),
        ("age_s", "<f4"),
        ("remaining_s", "<f4"),
        ("is_first", "?"),
        ("max_base_step_count", "<i8"),
    ]
)
# A running trainer announces itself to a new owner within this long, plus a timeout.
_TRANSFER_ROUNDS = 2


@dataclass(frozen=True, slots=True)
class Participants:
    """The trainers that one block counts."""

    cohort: Cohort
    # Their weight now, and the least divisor that keeps the block's steps within the mean of those from their bases.
    weight: float
    min_divisor: float
    peer_ids: set[int]


@dataclass(frozen=True, slots=True)
class TrainerTotals:
    """Of the trainers that are not silent."""

    count: int
    fast_count: int
    weight: float


class TrainerTable:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # Both are by peer id. The second has the trainers with saved steps.
        self._rows: dict[int, bytes] = {}
        self._manifests: dict[int, Manifest] = {}
        # What trainers without a row have announced since the last `take_pending_weight`.
        self.new_weight = 0.0
        # The last offer of any trainer that has become stale. The weight that it has saved has the rows of that time.
        self._forgotten_at = -math.inf
        # By peer id, the weight of each row with a later `created_at`. Each restarted trainer's offer sums them.
        self._created_weights: dict[int, float] = {}

    def record_offer(self, offer: EntryOffer, progress: Progress, timeout_s: float) -> None:
        """`timeout_s` is how long an offer may take to arrive."""
        if (announcement := offer.announcement) is None:
            return
        peer_id, manifest, now = offer.author.peer_id, offer.manifest, self._clock.now
        previous = self._remove_trainer(peer_id)
        if not (offer.step_weight or announcement.next_weight) or len(self._rows) >= _MAX_TRAINER_COUNT:
            return
        if previous is None and announcement.is_explicit:
            self.new_weight += announcement.next_weight
            if announcement.is_new and _LOST_ID in self._rows:
                self._add_lost_weight(announcement.next_weight, progress)
        # A table that still has this trainer has outlasted its restart.
        is_forgotten = previous is None and announcement.previous_weight > 0
        if is_forgotten and not find_first_cohort(progress.cohorts, announcement.last_base_step_count):
            self._raise_lost_weight(announcement.previous_weight, progress)
        author_id, base, excess_weight = peer_id, announcement.base or _NO_BASE, 0.0
        if manifest:
            author_id, self._manifests[peer_id] = int.from_bytes(_get_label_rows(manifest)[:8], "little"), manifest
        counted_step_count = progress.cohorts[-1].step_count + 1 if progress.cohorts else 0
        first_fields = _UNLIMITED, 0.0, now if announcement.is_explicit and announcement.is_new else -math.inf
        previous_count, previous_weight, created_at = _NEXT_STEP.unpack_from(previous) if previous else first_fields
        if base is not _NO_BASE and offer.step_weight > base.announced_weight:
            base, excess_weight = _compute_excess_weight(offer.step_weight, base, previous, progress)
        if announcement.next_weight <= previous_weight:
            counted_step_count = min(counted_step_count, previous_count)
        if created_at > self._forgotten_at:
            self._created_weights[peer_id] = max(offer.step_weight, announcement.next_weight)
        silent_at = now + (announcement.renewal_rounds + 1) * self._clock.period_s + timeout_s
        self._rows[peer_id] = _ROW.pack(
            counted_step_count,
            announcement.next_weight,
            created_at,
            peer_id,
            author_id,
            now,
            now if offer.is_stopping and not offer.step_weight else silent_at,
            _UNLIMITED,
            offer.step_weight,
            excess_weight,
            offer.is_slow,
            announcement.is_explicit,
            announcement.is_first,
            announcement.last_base_step_count,
            base.step_count,
            base.announced_weight,
            base.is_first,
        )

    def compute_totals(self) -> TrainerTotals:
        rows = self._read_rows()
        is_responsive = self._clock.now < rows["silent_at"]
        count, slow_count = np.count_nonzero(is_responsive), np.count_nonzero(is_responsive & rows["is_slow"])
        return TrainerTotals(int(count), int(count - slow_count), float(_compute_weights(rows)[is_responsive].sum()))

    def count_participants(self, header: SumHeader, base_step_count: int, progress: Progress) -> Participants:
        """Count the trainers for the block after `progress` with the steps in `header`.

        `base_step_count` is the oldest base that the offers of its collection had.
        """
        self._expire_trainers(progress)
        rows, author_ids = self._read_rows(), view_rows(_get_label_rows(header.manifest))[:, 0]
        is_author = np.isin(rows["peer_id"], author_ids) | np.isin(rows["author_id"], author_ids)
        authors, block_weight = rows[is_author], to_float(header.weight_units)
        base_step_count = int(authors["base_step_count"].min(initial=base_step_count))
        others = rows[~is_author & (base_step_count <= rows["max_base_step_count"])]
        lost_weight, others = _split_lost_weight(others)
        cohort = _measure_first_steps(authors, progress.step_count)
        weights = _compute_weights(others)
        first_weights = np.minimum(others["next_weight"] * cohort.first_step_growth, cohort.max_first_step_weight)
        weight = block_weight + float(np.maximum(weights, first_weights * others["is_first"]).sum())
        raised_weight, shared_weight = _weigh_later_steps(authors, block_weight)
        peak_weight = find_peak_weight(progress.cohorts, base_step_count)
        min_divisor = max(peak_weight * _measure_excess(authors, peak_weight), weight + shared_weight, lost_weight)
        newest_base = self._find_newest_base(authors, header.manifest, progress.step_count)
        cohort_weight = min(max(weight + raised_weight, lost_weight), MAX_COHORT_WEIGHT)
        cohort = replace(cohort, step_count=newest_base, weight=cohort_weight)
        peer_ids = {*author_ids.tolist(), *others["peer_id"].tolist()}
        return Participants(cohort, weight, min(min_divisor, MAX_COHORT_WEIGHT), peer_ids)

    def take_pending_weight(self, progress: Progress) -> float:
        """Return `Heartbeat.training_weight`: that of the steps on their way.

        Silent trainers are included, since the blocks after their base may all be of other bases.
        """
        rows, self.new_weight = self._remove_stale_trainers(), 0.0
        # Otherwise, each failover would renew the row of the last one.
        recorded_step_count = max((each.step_count for each in progress.cohorts), default=-1)
        rows = rows[(rows["peer_id"] != _LOST_ID) | (rows["max_base_step_count"] > recorded_step_count)]
        lost_weight, rows = _split_lost_weight(rows[self._find_pending(rows, progress)])
        return min(max(float(_compute_weights(rows).sum()), lost_weight), MAX_JOINED_WEIGHT)

    def reserve_lost_weight(self, weight: float, sent_at: float, progress: Progress) -> None:
        """Count at least `weight` for the bases up to `progress`. A heartbeat of the time `sent_at` had it."""
        if weight:
            rows = np.zeros(1, _ROW_DTYPE)
            rows["peer_id"] = rows["author_id"] = _LOST_ID
            rows["received_at"], rows["silent_at"], rows["created_at"] = sent_at, sent_at, -math.inf
            rows["max_base_step_count"], rows["base_step_count"] = progress.step_count, _UNLIMITED
            rows["next_weight"], rows["is_explicit"] = min(weight, MAX_JOINED_WEIGHT), True
            self._write_rows(rows)

    def encode_pending(self, progress: Progress) -> bytes:
        """Return the trainers that the next owner must count even if they cannot reach it."""
        rows, now = self._remove_stale_trainers(), self._clock.now
        rows = rows[self._find_pending(rows, progress)]
        sent = np.empty(len(rows), _TRANSFER_DTYPE)
        sent["peer_id"], sent["weight"], sent["is_first"] = rows["peer_id"], _compute_weights(rows), rows["is_first"]
        sent["age_s"], sent["remaining_s"] = now - rows["received_at"], rows["silent_at"] - now
        sent["max_base_step_count"] = rows["max_base_step_count"]
        return sent.tobytes()

    def merge_pending(self, data: bytes, timeout_s: float) -> None:
        """Add the trainers from `encode_pending` that this table lacks. Raise ProtocolError if `data` is invalid."""
        if len(data) % (size := _TRANSFER_DTYPE.itemsize):
            raise ProtocolError(f"a list of trainers must have rows of {size} bytes, got {len(data)} bytes")
        sent, now = np.frombuffer(data, _TRANSFER_DTYPE), self._clock.now
        has_times = (sent["age_s"] >= 0) & np.isfinite(sent["remaining_s"])
        if not ((sent["weight"] > 0) & (sent["weight"] <= MAX_JOINED_WEIGHT) & has_times).all():
            raise ProtocolError(
                f"a trainer must have a weight in (0, {MAX_JOINED_WEIGHT:g}], an age_s of 0 or more and a finite "
                "remaining_s"
            )
        sent = sent[~np.isin(sent["peer_id"], self._read_rows()["peer_id"])][: _MAX_TRAINER_COUNT - len(self._rows)]
        rows, max_remaining_s = np.zeros(len(sent), _ROW_DTYPE), _TRANSFER_ROUNDS * self._clock.period_s + timeout_s
        rows["peer_id"] = rows["author_id"] = sent["peer_id"]
        rows["max_base_step_count"], rows["base_step_count"] = sent["max_base_step_count"], _UNLIMITED
        rows["counted_step_count"], rows["created_at"] = _UNLIMITED, -math.inf
        rows["received_at"] = now - sent["age_s"].astype(np.float64)
        rows["silent_at"] = now + np.minimum(sent["remaining_s"].astype(np.float64), max_remaining_s)
        rows["next_weight"], rows["is_first"], rows["is_explicit"] = sent["weight"], sent["is_first"], True
        self._write_rows(rows)

    def clear(self) -> None:
        self._rows, self._manifests, self._created_weights = {}, {}, {}

    def _raise_lost_weight(self, weight: float, progress: Progress) -> None:
        """Reserve what a trainer had heard before its restart. All owners may have stopped since.

        New trainers that have arrived before it add to `weight`, as later ones do.
        """
        weight += sum(self._created_weights.values())
        rows = np.frombuffer(self._rows.get(_LOST_ID, b""), _ROW_DTYPE)
        rows = rows[rows["max_base_step_count"] >= progress.step_count]
        if weight > rows["next_weight"].sum():
            self.reserve_lost_weight(weight, self._clock.now, progress)

    def _add_lost_weight(self, weight: float, progress: Progress) -> None:
        """A trainer that the previous owner did not count must not stand in for one that has yet to arrive."""
        rows = np.frombuffer(self._rows[_LOST_ID], _ROW_DTYPE).copy()
        if find_first_cohort(progress.cohorts, int(rows["max_base_step_count"][0])) is None:
            rows["next_weight"] = np.minimum(rows["next_weight"] + weight, MAX_JOINED_WEIGHT)
            self._write_rows(rows)

    def _read_rows(self) -> Array:
        return np.frombuffer(b"".join(self._rows.values()), _ROW_DTYPE)

    def _write_rows(self, rows: Array) -> None:
        self._rows.update(zip(rows["peer_id"].tolist(), rows.view(f"V{_ROW.size}").tolist(), strict=True))

    def _remove_trainer(self, peer_id: int) -> bytes | None:
        self._manifests.pop(peer_id, None)
        self._created_weights.pop(peer_id, None)
        return self._rows.pop(peer_id, None)

    def _remove_stale_trainers(self) -> Array:
        """Return the rows that remain."""
        rows, clock = self._read_rows(), self._clock
        is_stale = clock.now >= np.maximum(rows["silent_at"], rows["received_at"] + clock.staleness_limit_s)
        forgotten_at = float(rows["received_at"][is_stale].max(initial=self._forgotten_at))
        is_covered = (self._forgotten_at < rows["created_at"]) & (rows["created_at"] <= forgotten_at)
        for peer_id in rows["peer_id"][is_covered].tolist():
            del self._created_weights[peer_id]
        self._forgotten_at = forgotten_at
        for peer_id in rows["peer_id"][is_stale].tolist():
            self._remove_trainer(peer_id)
        return rows[~is_stale] if is_stale.any() else rows

    def _expire_trainers(self, progress: Progress) -> None:
        rows = self._remove_stale_trainers()
        silent = rows[(self._clock.now >= rows["silent_at"]) & (rows["max_base_step_count"] == _UNLIMITED)]
        silent["max_base_step_count"] = progress.step_count
        self._write_rows(silent)
        for peer_id in silent["peer_id"][~self._find_pending(silent, progress)].tolist():
            self._remove_trainer(peer_id)

    def _find_pending(self, rows: Array, progress: Progress) -> Array:
        """Return for each of `rows` whether a step is known to be on its way, as opposed to expected."""
        is_pending: Array = rows["is_explicit"].copy()
        manifests = map(self._manifests.get, rows["peer_id"][~is_pending].tolist())
        is_pending[~is_pending] = [each is not None and not each.overlaps(progress.manifest) for each in manifests]
        return is_pending

    def _find_newest_base(self, authors: Array, manifest: Manifest, step_count: int) -> int:
        """Return the newest base of the steps in `manifest`, or `step_count` if one is in no offer of `authors`."""
        manifests = map(self._manifests.get, authors["peer_id"].tolist())
        offered = Manifest.from_parts((), b"".join([_get_label_rows(each) for each in manifests if each is not None]))
        if offered | manifest.touched != offered:
            return step_count
        return min(step_count, int(authors["last_base_step_count"].max(initial=0)))


def _get_label_rows(manifest: Manifest) -> bytes:
    """Return `manifest.touched.data`, without creating an object for a manifest of whole entries."""
    return manifest.touched.data if manifest.parts else manifest.data


def _compute_weights(rows: Array) -> Array:
    weights: Array = np.maximum(rows["step_weight"], rows["next_weight"])
    return weights


def _split_lost_weight(rows: Array) -> tuple[float, Array]:
    is_lost = rows["peer_id"] == _LOST_ID
    return (float(rows["next_weight"][is_lost].sum()), rows[~is_lost]) if is_lost.any() else (0.0, rows)


def _compute_excess_weight(
    step_weight: float, base: StepBase, previous: bytes | None, progress: Progress
) -> tuple[StepBase, float]:
    """Return the base and the `excess_weight` of a row. A repeated offer keeps those of the `previous` one."""
    if previous is not None:
        row = dict(zip(_FIELD_FORMATS, _ROW.unpack(previous), strict=True))
        is_repeat = (row["base_step_count"], row["step_weight"]) == (base.step_count, step_weight)
        if is_repeat and row["announced_weight"] >= base.announced_weight:
            return replace(base, announced_weight=row["announced_weight"]), float(row["excess_weight"])
        if row["is_explicit"] and row["counted_step_count"] <= base.step_count:
            base = replace(base, announced_weight=max(base.announced_weight, row["next_weight"]))
    if (cohort := find_first_cohort(progress.cohorts, base.step_count)) is None:
        return base, 0.0
    return base, max(0.0, step_weight - cohort.compute_reserved_weight(base.announced_weight, is_first=base.is_first))


def _measure_excess(authors: Array, peak_weight: float) -> float:
    """Return the greatest factor by which the steps from one base outweigh what its first block has reserved."""
    if not authors["excess_weight"].any():
        return 1.0
    _, indexes = np.unique(authors["base_step_count"], return_inverse=True)
    weights = np.bincount(indexes, authors["step_weight"])
    reserved_weights = np.bincount(indexes, authors["step_weight"] - authors["excess_weight"])
    has_excess = weights - reserved_weights > MAX_EXCESS_FRACTION * peak_weight
    ratios = weights / np.maximum(reserved_weights, weights / MAX_COHORT_WEIGHT + np.finfo(float).tiny)
    return float(ratios[has_excess].max(initial=1.0))


def _weigh_later_steps(authors: Array, block_weight: float) -> tuple[float, float]:
    """Return by how much the steps that `authors` have begun since their uploads outweigh those uploads.

    The second result has only those that may share their base with another author's step in the block.
    """
    step_weights, last_counts = authors["step_weight"], authors["last_base_step_count"]
    # A step that is saved after an upload raises the `step_weight` of the next offer.
    unsent_weight = max(0.0, float(step_weights.sum()) - block_weight)
    raised_weights = (_compute_weights(authors) - step_weights) * (step_weights > 0)
    is_shared = np.zeros(len(authors), np.bool_)
    if len(authors) > 1:
        second_count, newest_count = np.partition(last_counts, -2)[-2:]
        other_counts = np.where(last_counts == newest_count, second_count, newest_count)
        is_shared = (step_weights > 0) & (authors["base_step_count"] < other_counts)
    shared_weight = float(raised_weights[is_shared].sum()) + unsent_weight * bool(is_shared.any())
    return float(raised_weights.sum()) + unsent_weight, shared_weight


def _measure_first_steps(authors: Array, step_count: int) -> Cohort:
    """Return a cohort without a weight. First announcements are often guesses, and then all in the same wrong unit."""
    first = authors[authors["is_first_base"] & (authors["base_step_count"] >= step_count)]
    saved_weight, announced_weight = float(first["step_weight"].sum()), float(first["announced_weight"].sum())
    if not saved_weight > announced_weight > 0:
        return Cohort(step_count, 0.0)
    growth = min(saved_weight / announced_weight, MAX_COHORT_WEIGHT)
    return Cohort(step_count, 0.0, growth, float(first["step_weight"].max()))
