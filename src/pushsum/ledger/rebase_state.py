"""What a peer saves in order to rebase its mass after a long absence. See `node/rebase.py`."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base.constraints import MaxLength, Range, SwarmRound
from pushsum.results import Receipt

REBASE_ID_PREFIX = "rebase-"
Distance = Annotated[float, Range(0, 1e100)]
_MAX_PUBLISHER_COUNT = 4
# A group can count a member for this long after its last mix.
_COUNTED_ROUNDS = 3


@dataclass(frozen=True, slots=True)
class TrainingDistance:
    """Upper bounds on how far an estimate has moved in its generation, as L2 path lengths. None ever decreases."""

    # By updates that were published within K rounds of being saved, and so among the weight that they were meant for.
    published: Distance = 0.0
    # By all saved updates. It is at least `published`.
    saved: Distance = 0.0
    # Backward, by outdated mass that has entered without a rebase.
    reverted: Distance = 0.0
    # The value of `published` at the last mix with weight that lacked some of that training.
    diluted: Distance = 0.0
    # The last swarm round in which a release that counts no distance may have moved the estimate.
    uncounted_round: SwarmRound = 0.0
    # For the last periods with training, in order: the first swarm round, and the largest id of a peer that published.
    publishers: Annotated[tuple[tuple[int, int], ...], MaxLength(_MAX_PUBLISHER_COUNT)] = ()
    # By updates that were published with provisional weight, which `published` omits.
    provisional: Distance = 0.0
    # The value of `published` of the last estimate that has replaced a provisional one.
    copied: Distance = 0.0
    # By updates that `published` omits after a restart or K rounds, and the last swarm round in which one was saved.
    late: Distance = 0.0
    late_round: SwarmRound = 0.0
    # Whether a peer with rebases enabled has saved an update.
    has_trainer: bool = False

    @property
    def total(self) -> float:
        """The path length of all published updates."""
        return self.published + self.provisional + self.late

    def merge(self, other: "TrainingDistance") -> "TrainingDistance":
        publishers = dict(sorted(self.publishers + other.publishers))
        return TrainingDistance(
            max(self.published, other.published),
            max(self.saved, other.saved),
            max(self.reverted, other.reverted),
            max(self.diluted, other.diluted),
            max(self.uncounted_round, other.uncounted_round),
            tuple(publishers.items())[-_MAX_PUBLISHER_COUNT:],
            max(self.provisional, other.provisional),
            max(self.copied, other.copied),
            max(self.late, other.late),
            max(self.late_round, other.late_round),
            self.has_trainer or other.has_trainer,
        )

    def has_different_training(self, other: "TrainingDistance", max_round: int) -> bool:
        """Return whether only one of the two estimates has an update from a period that began by `max_round`."""
        differences = set(self.merge(other).publishers) - (set(self.publishers) & set(other.publishers))
        return any(first_round <= max_round for first_round, _ in differences)

    def has_uncounted_training(self, uncounted_round: float) -> bool:
        """Return whether a legacy release may have trained this estimate beyond one with `uncounted_round`."""
        return self.uncounted_round > uncounted_round + _COUNTED_ROUNDS

    def compute_lead(self, other: "TrainingDistance") -> float:
        """Return how far training has moved this estimate beyond `other`. It is positive only if this one is newer."""
        return self.published - other.saved - abs(self.reverted - other.reverted)

    def compute_total_lead(self, other: "TrainingDistance", mixed_round: float) -> float:
        """Return `compute_lead` with the provisional and late updates, if `other` last mixed in `mixed_round`.

        Late updates from up to that round were scaled for the weight at `other` too, so they alone give no lead.
        """
        late = max(0.0, self.late - other.late) if self.late_round > mixed_round + _COUNTED_ROUNDS else 0.0
        return self.compute_lead(other) + max(0.0, self.provisional - other.provisional) + late


@dataclass(frozen=True, slots=True)
class SavedDistance:
    distance: TrainingDistance = TrainingDistance()
    # The local time at which any peer last raised `distance.published`.
    published_at: float = 0.0
    # The range of `published` that other peers have covered since this peer has had provisional mass.
    concurrent_range: tuple[float, float] | None = None
    # The value of `distance.published` up to which training has had the time to spread from this peer.
    settled: Distance = 0.0
    # The summed norms of this peer's updates that only `distance.saved` has, and the swarm round of the last.
    pending_norm: Distance = 0.0
    pending_round: SwarmRound = 0.0
    # The local time at which the peer last adopted an estimate, or became current after it had joined or been stale.
    returned_at: float | None = None


@dataclass(frozen=True, slots=True)
class RebaseUpdate:
    """An update that the peer has saved by itself."""

    receipt: Receipt
    # The archive blob with the blocks of its mass, whose values are its delta.
    blob_name: str
    # The local time of the rebase. A correction takes back a part of a rebase, and has the time of that rebase.
    rebased_at: float
    is_correction: bool


@dataclass(frozen=True, slots=True)
class EstimateSnapshot:
    # The archive blob with an earlier estimate minus the first, rounded.
    blob_name: str
    # Its `TrainingDistance.published`.
    distance: Distance


@dataclass(frozen=True, slots=True)
class SavedRebases:
    # None until the application has chosen.
    is_enabled: bool | None = None
    # The updates of the last rebase, and earlier ones above `acknowledged_index`.
    updates: tuple[RebaseUpdate, ...] = ()
    # The `update_index` up to which the application has read them.
    acknowledged_index: int = 0
    # The peers that were connected when the last training arrived or settled. Any other may have been cut off from it.
    witness_ids: tuple[int, ...] = ()
    # The archive blob with the application's initial model minus any adopted estimate, rounded.
    model_blob_name: str | None = None
    # The estimates at which the peer lost a witness, oldest first.
    snapshots: tuple[EstimateSnapshot, ...] = ()
    # Whether the application has saved an update while `is_enabled` was None. It then expects exact averages.
    has_plain_updates: bool = False

    @property
    def is_disabled(self) -> bool:
        return self.has_plain_updates if self.is_enabled is None else not self.is_enabled

    def is_active(self, distance: TrainingDistance) -> bool:
        """Return whether the peer rebases. By default it does if `distance` has any training by a peer that does."""
        return bool(self.is_enabled or distance.has_trainer) and not self.is_disabled

    def list_unacknowledged(self) -> list[RebaseUpdate]:
        return [each for each in self.updates if each.receipt.update_index > self.acknowledged_index]

    def list_blob_names(self) -> list[str]:
        names = [each.blob_name for each in self.updates] + [each.blob_name for each in self.snapshots]
        return [*names, *filter(None, [self.model_blob_name])]
