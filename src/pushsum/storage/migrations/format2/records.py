"""The other log records, each with its transition, and the order of all records, which gives them their tags."""

from dataclasses import dataclass, make_dataclass
from functools import reduce
from operator import or_
from types import GenericAlias
from typing import Any

from pushsum.base.arrays import Buffer
from pushsum.base.contacts import SavedContacts
from pushsum.base.saved_clock import SavedClock
from pushsum.base.weights import to_float
from pushsum.codec.vectors import decode_vector
from pushsum.results import Receipt
from pushsum.serialization import Serializer
from pushsum.storage.migrations.format2 import chain_records, share_records
from pushsum.storage.migrations.format2.state import (
    CountedMember,
    PeerObservation,
    SavedDistance,
    SavedRebases,
    State,
    StepWeights,
    StripePublication,
)
from pushsum.tensors.sparse import SparseVector

# The records that are the new value of one field of the state.
_FIELD_NAMES = {SavedContacts: "contacts", SavedClock: "clock", SavedDistance: "training", SavedRebases: "rebases"}


@dataclass
class Adopted:
    has_estimate: bool

    def apply_to(self, state: State) -> None:
        state.holding.weight = state.ledger.joined_weight = state.joined_weight
        state.is_joining, state.has_adopted = False, self.has_estimate


@dataclass
class CodedUpdate:
    stripes: tuple[Buffer, ...]


@dataclass
class UpdateSaved:
    receipt: Receipt
    delta: SparseVector | CodedUpdate
    checkpoint: bytes | None
    is_step: bool = False
    sequence_increment: int = 1
    step_weights: StepWeights | None = None

    def apply_to(self, state: State) -> None:
        for stripe in state.stripes:
            values = (
                self.delta.expand_range(stripe.start, stripe.stop, state.schema.size)
                if isinstance(self.delta, SparseVector)
                else decode_vector(self.delta.stripes[stripe.index], stripe.bounds)
            )
            if values is not None:
                state.holding.add_pending(stripe, values, to_float(state.joined_weight) * self.receipt.scale)
                if values.any():
                    state.holding.set_private_bit(stripe.index)
                    state.is_last_update_step = self.is_step
        state.receipts.add(self.receipt)
        state.step_weights = self.step_weights or state.step_weights
        if self.checkpoint is not None:
            state.checkpoint = self.checkpoint
        state.ledger.head.sequence += self.sequence_increment


@dataclass
class PendingMerged:
    def apply_to(self, state: State) -> None:
        for stripe in state.stripes:
            share_records.preserve_stripe(state, stripe)
            state.holding.merge_pending(stripe)


@dataclass
class PendingSummed:
    stripe_index: int
    fraction: float

    def apply_to(self, state: State) -> None:
        holding, stripe = state.holding, state.stripes[self.stripe_index]
        pending = holding.pending.pop(stripe.index)
        holding.add_to_sum(stripe, pending, self.fraction)
        holding.add_pending(stripe, pending, 1 - self.fraction)
        if self.fraction == 1:
            holding.clear_private_bit(stripe.index)


@dataclass
class SumReleased:
    stripe_index: int

    def apply_to(self, state: State) -> None:
        state.holding.release_sum(state.stripes[self.stripe_index])


@dataclass
class StripeRebased:
    stripe_index: int
    # Decoded against the stripe's previous estimate.
    data: Buffer

    def apply_to(self, state: State) -> None:
        stripe = state.stripes[self.stripe_index]
        values = decode_vector(self.data, stripe.bounds, stripe.select(state.holding.estimate))
        share_records.preserve_stripe(state, stripe)
        state.holding.rebase(stripe, values)


@dataclass
class MembersCounted:
    members: tuple[CountedMember, ...]

    def apply_to(self, state: State) -> None:
        state.counted = self.members


@dataclass
class PeerObserved:
    observation: PeerObservation

    def apply_to(self, state: State) -> None:
        state.ledger.observations[self.observation.lineage.peer_id] = self.observation


@dataclass
class Left:
    def apply_to(self, state: State) -> None:
        state.has_left = True


@dataclass
class PrivateBitCleared:
    stripe_index: int

    def apply_to(self, state: State) -> None:
        state.holding.clear_private_bit(self.stripe_index)


@dataclass
class PrivateBitSet:
    stripe_index: int

    def apply_to(self, state: State) -> None:
        state.holding.set_private_bit(self.stripe_index)


@dataclass
class PublicationNoted:
    stripe_index: int
    publication: StripePublication

    def apply_to(self, state: State) -> None:
        state.publications[self.stripe_index] = self.publication


@dataclass
class ProvisionalWeightSet:
    weight: int

    def apply_to(self, state: State) -> None:
        state.holding.provisional_weight = self.weight


@dataclass
class ProvisionalMassReleased:
    fraction: float = 1.0
    account: Any = None

    def apply_to(self, state: State) -> None:
        if self.fraction:
            state.holding.release_provisional_mass(state.stripes, self.fraction)


@dataclass
class CheckpointSaved:
    checkpoint: bytes

    def apply_to(self, state: State) -> None:
        state.checkpoint = self.checkpoint


@dataclass
class RoundPeriodChanged:
    clock: SavedClock
    scale: Any

    def apply_to(self, state: State) -> None:
        state.clock = self.clock


@dataclass
class FormIdSaved:
    form_id: str
    update_id: str

    def apply_to(self, state: State) -> None:
        state.receipts.form_ids[self.form_id] = self.update_id


def _define_ignored_record(name: str, field_count: int) -> type:
    """Return the class of a record with up to `field_count` fields, which changes nothing that a migration uses."""
    fields = [(f"field_{index}", Any, None) for index in range(field_count)]
    return make_dataclass(name, fields, namespace={"apply_to": lambda self, state: None})


RECORD_TYPES = (
    chain_records.Started,
    chain_records.Activated,
    _define_ignored_record("RestartConfirmed", 0),
    Adopted,
    UpdateSaved,
    PendingMerged,
    PendingSummed,
    SumReleased,
    StripeRebased,
    share_records.StripePublished,
    MembersCounted,
    share_records.ShareCommitted,
    share_records.PendingCommitted,
    share_records.ShareCredited,
    chain_records.MassResumed,
    share_records.SharesAcknowledged,
    _define_ignored_record("OutboxRedirected", 2),
    share_records.OutboxArchived,
    share_records.OutboxRestored,
    share_records.OutboxExpired,
    chain_records.RecordsExpired,
    chain_records.RolledBack,
    PeerObserved,
    _define_ignored_record("SequenceObserved", 2),
    _define_ignored_record("JoinsReplicated", 1),
    _define_ignored_record("JoinCopied", 1),
    SavedContacts,
    SavedClock,
    Left,
    _define_ignored_record("LateMassNoted", 2),
    chain_records.GenerationAnnounced,
    chain_records.PieceSaved,
    chain_records.GenerationSwitched,
    share_records.UploadCommitted,
    share_records.UploadUnsealed,
    share_records.BatchSummed,
    share_records.UploadRefunded,
    PrivateBitCleared,
    PublicationNoted,
    ProvisionalWeightSet,
    ProvisionalMassReleased,
    _define_ignored_record("LineageArchived", 1),
    _define_ignored_record("PartnerAdded", 1),
    SavedDistance,
    SavedRebases,
    _define_ignored_record("TrailingEstimateMoved", 1),
    CheckpointSaved,
    RoundPeriodChanged,
    FormIdSaved,
    PrivateBitSet,
    _define_ignored_record("ForkObserved", 2),
    _define_ignored_record("SharesReversed", 2),
    share_records.GapFilled,
    _define_ignored_record("ConnectedSinceSet", 1),
    _define_ignored_record("RecoveredParts", 3),
)
BATCH_SERIALIZER: Serializer[list[Any]] = Serializer(GenericAlias(list, reduce(or_, RECORD_TYPES)))


def apply_record(state: State, record: Any) -> None:
    """Apply `record`, an instance of one of `RECORD_TYPES`."""
    if (field_name := _FIELD_NAMES.get(type(record))) is not None:
        setattr(state, field_name, record)
    else:
        record.apply_to(state)
