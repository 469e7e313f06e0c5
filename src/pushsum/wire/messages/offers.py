"""Offers, which travel one way from authors to the owner of a stripe."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.accounts.cohorts import StepBase
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Height, Heights, Lane, WeightUnits
from pushsum.base.constraints import MaxLength, Range, StripeIndex
from pushsum.base.contacts import Contact
from pushsum.base.weights import MAX_JOINED_WEIGHT
from pushsum.errors import ProtocolError
from pushsum.wire.messages.collections import Capability, Count, UploadKind
from pushsum.wire.messages.metrics import OfferedWindow

MAX_OFFER_COUNT = 256
MAX_OFFER_HOP_COUNT = 64


@dataclass(frozen=True, slots=True)
class Announcement:
    """What an owner needs to count a trainer in the divisor. It replaces the trainer's previous one."""

    # The weight of the step that it will save next, or 0 if there is none.
    next_weight: Annotated[float, Range(0, MAX_JOINED_WEIGHT)] = 0.0
    # Whether the application has announced that step. Otherwise it is only expected, after a recent one.
    is_explicit: bool = False
    # Whether that step is its first.
    is_first: bool = False
    # The trainer sends another announcement within this many rounds, unless it stops or is cut off.
    renewal_rounds: Annotated[int, Range(0, 2**32)] = 0
    # That of the saved steps which `EntryOffer.step_weight` weighs, if there are any.
    base: StepBase | None = None
    # The newest of their bases, whereas `base` has the oldest.
    last_base_step_count: Height = 0
    # Whether the trainer has heard no later heartbeat of an owner that it has told, whose weight would include it.
    is_new: bool = False
    # If its steps are of an earlier run: the last `Heartbeat.training_weight` of that run.
    previous_weight: Annotated[float, Range(0, MAX_JOINED_WEIGHT)] = 0.0


# It is never modified. An owner creates one for each trainer in every round, which would take 2 us more if frozen.
@dataclass(slots=True)
class EntryOffer:
    """An author has entries that its replica does not count. With an empty manifest, it only has an `announcement`."""

    stripe_index: StripeIndex
    author: Contact
    manifest: Manifest
    kind: UploadKind
    capability: Capability
    # Batches are runs of authors in this random order. It seldom changes, so that they reuse their connections.
    position: Count
    has_update: bool
    is_slow: bool
    step_weight: Annotated[float, Range(0, MAX_JOINED_WEIGHT)] = 0.0
    # The author's weight, or its replica's divisor if that is less. A smaller divisor would magnify its updates.
    divisor_units: WeightUnits = 0
    metrics: OfferedWindow | None = None
    # For steps, the accounts that give the author's model, or None if a branch does.
    base_heights: Heights | None = field(default_factory=dict)
    # Whether its step can fill a batch of slow trainers without delaying its next one.
    may_lend: bool = False
    # From `step_compression.encode_levels`. Empty unless its steps may be compressed.
    step_levels: bytes = b""
    # Only for the author's own steps.
    announcement: Announcement | None = None
    # Whether its steps include the author's remainder, so that a sparse block would return most of that to it.
    needs_all_rows: bool = False

    @property
    def is_stopping(self) -> bool:
        return self.capability is Capability.UNAVAILABLE


@dataclass(frozen=True, slots=True)
class Offerer:
    """The fields that all offers of one peer have in common. It is not a message."""

    author: Contact
    capability: Capability
    position: int
    is_slow: bool

    @property
    def is_stopping(self) -> bool:
        return self.capability is Capability.UNAVAILABLE

    def create_offer(
        self, stripe_index: int, manifest: Manifest, kind: UploadKind, *, has_update: bool, step_weight: float = 0.0
    ) -> EntryOffer:
        author, capability, position = self.author, self.capability, self.position
        return EntryOffer(
            stripe_index, author, manifest, kind, capability, position, has_update, self.is_slow, step_weight
        )


@dataclass(frozen=True, slots=True)
class TrainerList:
    """A call from an owner that has passed its role to the receiver. `data` is from `TrainerTable.encode_pending`."""

    stripe_index: StripeIndex
    data: bytes


@dataclass(frozen=True, slots=True)
class OfferGroup:
    """The fields of `EntryOffer` that many offers of a list have in common."""

    stripe_index: StripeIndex
    kind: UploadKind
    metrics: OfferedWindow | None
    base_heights: Heights | None

    def check_invariants(self) -> None:
        if (self.kind.lane is Lane.METRIC) != (self.metrics is not None):
            raise ProtocolError("OfferGroup.metrics must be set for the lane METRIC, and only for that")


@dataclass(frozen=True, slots=True)
class OfferList:
    """Offers on their way to the owners, as `wire/packed_offers.py` encodes them. Each row names one of `groups`."""

    groups: Annotated[tuple[OfferGroup, ...], MaxLength(MAX_OFFER_COUNT)]
    rows: bytes
