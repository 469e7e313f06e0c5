"""The messages with which the neighbors of a lost owner recover its sums. See `mixing/recovery/sum_recovery.py`."""

import enum
from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range, StripeIndex, SwarmTime, check_range
from pushsum.codec.batch_plan import SegmentDeclaration, SegmentFormat
from pushsum.codec.key_agreement import KEY_SIZE_BYTES, check_public_key
from pushsum.ledger.shares import Contact, MemberPart
from pushsum.ledger.weights import MAX_UNITS, Weight, to_float
from pushsum.serialization import Serializer

MAX_CHECKPOINT_COUNT = 8
MAX_WITNESS_COUNT = 3
_MAX_WEIGHT = to_float(MAX_UNITS)
_MAX_SUM_HEADER_SIZE_BYTES = 2**20
BatchId = Annotated[int, Range(0, 2**127)]


@dataclass(frozen=True, slots=True)
class ChannelCursors:
    """The last share numbers on the channels between an owner and one neighbor."""

    committed_number: int
    credited_number: int
    # By stripe index, for masked uploads.
    summed_numbers: dict[StripeIndex, int]


@dataclass(frozen=True, slots=True)
class SumCheckpoint:
    """A state of an owner in which it had committed all of its sums to other peers."""

    # The owner's sequence number in that state.
    sequence: int
    # No neighbor that `cursors` omits has had a flow since this sequence number, unless it is in `voters`.
    base_sequence: int
    # By the neighbor's incarnation.
    cursors: dict[int, ChannelCursors]
    # The incarnations of the owner's other members. Each one's copy omits the cursors of the others.
    voters: tuple[int, ...]


Checkpoints = Annotated[tuple[SumCheckpoint, ...], MaxLength(MAX_CHECKPOINT_COUNT)]


@dataclass(frozen=True, slots=True)
class CheckpointReport:
    """From an owner to a neighbor."""

    # Those that the owner has not sent on this connection before.
    checkpoints: Checkpoints
    # No recovery uses a checkpoint before this one.
    confirmed_sequence: int
    # The owner's sequence number after its last flow that no neighbor can compensate.
    untracked_sequence: int
    # Some of the owner's members, or None if the receiver is one.
    witnesses: Annotated[tuple[Contact, ...], MaxLength(MAX_WITNESS_COUNT)] | None
    # Of the receiver's compensation channel.
    sealing_key: bytes = field(repr=False)
    sequence: int
    # The weight for which the owner keeps its sums: the receiver's, and that of all members.
    counted_weight: Annotated[float, Range(-_MAX_WEIGHT, _MAX_WEIGHT)] = 0.0
    total_weight: Weight = 0.0

    def check_invariants(self) -> None:
        check_range("the size of sealing_key", len(self.sealing_key), KEY_SIZE_BYTES, KEY_SIZE_BYTES)


class RecoveryStatus(enum.Enum):
    """What a peer knows of the sums of an owner that another peer has lost."""

    UNKNOWN = 0
    CONNECTED = 1
    # The owner has returned or handed over, or a flow cannot be compensated.
    CANCELED = 2
    # The peer was no member, and waits for a decision itself.
    WAITING = 3
    VOTED = 4
    DECIDED = 5


@dataclass(frozen=True, slots=True)
class RecoveryRequest:
    """Asks for a `RecoveryReply`. The owner itself answers with a `CheckpointReport`."""

    owner_incarnation: int


@dataclass(frozen=True, slots=True)
class RecoveryReply:
    owner_incarnation: int
    status: RecoveryStatus
    checkpoints: Checkpoints = ()
    # With DECIDED, the checkpoint that was chosen.
    confirmed_sequence: int = 0
    # The last checkpoint of which the sender has all of its shares.
    complete_sequence: int = 0
    untracked_sequence: int = 0


@dataclass(frozen=True, slots=True)
class FlowOffer:
    """Asks one of a lost owner's members to add the sender's flows after a checkpoint to those of other neighbors."""

    owner_incarnation: int
    checkpoint_sequence: int
    # Empty if the sender has no flows, and only waits for a `RecoveredSum`.
    declarations: dict[StripeIndex, tuple[SegmentDeclaration, ...]]
    # The stripes on which the flows have an update.
    update_stripes: tuple[StripeIndex, ...]
    public_key: bytes

    def check_invariants(self) -> None:
        check_public_key(self.public_key)


@dataclass(frozen=True, slots=True)
class FlowOfferRefusal:
    """The sender collects no flows for that owner and checkpoint."""

    owner_incarnation: int


@dataclass(frozen=True, slots=True)
class StripePlan:
    formats: tuple[SegmentFormat, ...]
    limits: tuple[int, ...]
    # Whether the stripe's sum will have fewer than `min_aggregation_count` updates.
    is_exposed: bool


@dataclass(frozen=True, slots=True)
class FlowInvitation:
    owner_incarnation: int
    # The masks of a stripe are derived from this number plus its index.
    batch_id: BatchId
    plans: dict[StripeIndex, StripePlan]
    # The public keys of the receiver's neighbors in the batch's ring.
    previous_key: bytes
    next_key: bytes

    def check_invariants(self) -> None:
        check_public_key(self.previous_key)
        check_public_key(self.next_key)


@dataclass(frozen=True, slots=True)
class MaskedFlows:
    """Answers a `FlowInvitation`. It moves no mass."""

    owner_incarnation: int
    batch_id: BatchId
    # For each stripe of the invitation. Empty if the sender declines.
    data: dict[StripeIndex, Buffer]


@dataclass(frozen=True, slots=True)
class RecoveredSum:
    """The total of the flows of one batch. It is repeated until it is acknowledged."""

    owner_incarnation: int
    checkpoint_sequence: int
    batch_id: BatchId
    # The incarnations whose flows it has. Empty if the receiver's offer is in no batch.
    contributors: tuple[int, ...]
    # Coded vectors of the part for one unit of weight, if the owner counted `total_weight`.
    # Empty unless the receiver is a member.
    data: dict[StripeIndex, Buffer]
    total_weight: Weight
    # When all neighbors compensate, unless the owner has returned.
    due_at: SwarmTime
    # The receiver's incarnation that was the owner's neighbor, and the weight with which it was counted.
    receiver_incarnation: int = 0
    receiver_weight: Annotated[float, Range(-_MAX_WEIGHT, _MAX_WEIGHT)] = 0.0
    # Of all of the owner's other members. Empty unless the receiver is a contributor.
    parts: tuple[MemberPart, ...] = ()


RECOVERED_SUM_SERIALIZER: Serializer[RecoveredSum] = Serializer(RecoveredSum, _MAX_SUM_HEADER_SIZE_BYTES)


@dataclass(frozen=True, slots=True)
class RecoveredSumAcknowledgment:
    owner_incarnation: int
    batch_id: BatchId
    # False if the sender cannot compensate its part and has not done so, which leaves that to the collector.
    is_claimed: bool


@dataclass(frozen=True, slots=True)
class MissedPublishRequest:
    """Asks another member for a lost owner's publishes up to a checkpoint, which the sender has not received."""

    owner_incarnation: int
    checkpoint_sequence: int
    # Of the sender's estimate when it last followed that owner.
    digests: dict[StripeIndex, int]


@dataclass(frozen=True, slots=True)
class MissedPublish:
    stripe_index: StripeIndex
    base_digest: int
    data: Buffer


@dataclass(frozen=True, slots=True)
class MissedPublishReply:
    owner_incarnation: int
    publishes: tuple[MissedPublish, ...]


FlowMessage = FlowOffer | FlowOfferRefusal | FlowInvitation | MaskedFlows | RecoveredSum | RecoveredSumAcknowledgment
RecoveryMessage = (
    CheckpointReport | RecoveryRequest | RecoveryReply | FlowMessage | MissedPublishRequest | MissedPublishReply
)
