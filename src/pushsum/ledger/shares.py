"""Shares, and the channels that move each of them exactly once.

A channel joins one incarnation of a sender to one of a receiver, and numbers its shares from 1. The sender debits a
share, and keeps it in the channel's outbox, before it sends it. The receiver keeps one cursor for the channel, and
credits only the next number. Repeating a share is therefore always safe, and anyone may deliver it.
"""

import enum
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Array, Buffer, Float64Array
from pushsum.base.constraints import Range, StripeIndex, SwarmTime, check_one_per_stripe
from pushsum.codec.vectors import check_magnitude, read_vector
from pushsum.errors import ProtocolError
from pushsum.ledger.channels import Channel
from pushsum.ledger.provisional_account import ProvisionalAccount
from pushsum.ledger.staged_shares import StagedShare
from pushsum.ledger.weights import MAX_UNITS, PeerUnits, SignedPeerUnits, Weight, to_float
from pushsum.serialization import Serializer
from pushsum.tensors.stripes import Stripe

# A share's channel, and its number on it.
ShareId = tuple[Channel, int]


@dataclass(frozen=True, slots=True)
class Contact:
    """One run of a peer. `address` is None if it cannot be dialed; it then stays connected to `rendezvous`."""

    peer_id: int
    incarnation: int
    address: str | None
    rendezvous: str | None = None


@dataclass(frozen=True, slots=True)
class CodedBlock:
    """The mass `scale * decode_vector(data)` on one stripe."""

    stripe_index: StripeIndex
    scale: float
    data: Buffer


@dataclass(frozen=True, slots=True)
class RawBlock:
    """The mass `scale * values` on one stripe."""

    stripe_index: StripeIndex
    scale: float
    values: Array


Block = CodedBlock | RawBlock
BLOCKS_SERIALIZER: Serializer[tuple[Block, ...]] = Serializer(tuple[Block, ...])


class ShareKind(enum.Enum):
    UPLOAD = 0
    # Uploads with a new update, rounded finely, or coarsely by a peer of release 0.3.
    UPDATE = 1
    COARSE_UPDATE = 2
    GOSSIP = 3
    # For the receiver's own pending mass: its part of a sum, a refused upload, or what a leaver had left.
    RETURN = 4
    # A sum, for the new owner of its stripe.
    SUM = 5
    # A peer's own pending mass, which waits for the weight that it was meant for.
    WITHHELD = 6

    @property
    def is_upload(self) -> bool:
        return self is ShareKind.UPLOAD or self.has_update

    @property
    def has_update(self) -> bool:
        return self in (ShareKind.UPDATE, ShareKind.COARSE_UPDATE)


@dataclass(frozen=True, slots=True)
class Correction:
    """The weight for which some mass replaces one mean by another. `mixing/late_mass.py` explains when that is late."""

    weight: Weight = 0.0
    late_weight: Weight = 0.0
    # The part of `late_weight` that is over K rounds old.
    stale_weight: Weight = 0.0
    # Of the estimate that a member's part of a sum starts from.
    base_digest: int | None = None

    def __add__(self, other: "Correction") -> "Correction":
        """Add the late weights of `other`. The larger `weight` stays, since timely corrections continue each other."""
        late_weight, stale_weight = self.late_weight + other.late_weight, self.stale_weight + other.stale_weight
        return Correction(max(self.weight, other.weight), late_weight, stale_weight)

    def __mul__(self, factor: float) -> "Correction":
        return Correction(self.weight * factor, self.late_weight * factor, self.stale_weight * factor)

    def mark_late(self, *, is_stale: bool = False) -> "Correction":
        late_weight = self.weight + self.late_weight
        return Correction(0.0, late_weight, late_weight if is_stale else self.stale_weight)


@dataclass(frozen=True, slots=True)
class MassShare:
    """Mass without weight. The block's scale is the weight that it is meant for."""

    kind: ShareKind
    block: Block
    correction: Correction = Correction()
    # Set if it is provisional mass in a handover. A receiver that ignores it has a withheld share.
    provisional_account: ProvisionalAccount | None = None
    # For a part of a sum or a returned upload, the owner's incarnation that had the sum or was sent the upload.
    owner_incarnation: int | None = None


@dataclass(frozen=True, slots=True)
class Publish:
    """A change of one stripe of a group's estimate."""

    stripe_index: StripeIndex
    data: Buffer
    # For each segment, the power of two to which the changed estimate is rounded, or 0.
    grid_steps: Float64Array
    base_digest: int


@dataclass(frozen=True, slots=True)
class PublishShare:
    """The mass `counted_weight * change`, which pays for one member's installing of the change."""

    publish: Publish
    counted_weight: SignedPeerUnits


@dataclass(frozen=True, slots=True)
class WeightShare:
    """Push-sum's share: `weight`, and the mass `weight * values`. One record debits both, and one credits both.

    The values are the sender's estimate, exact or rounded. Only the stripes that the receiver lacks need to be sent.
    """

    weight: PeerUnits
    # Of each stripe of the values.
    digests: Annotated[tuple[int, ...], check_one_per_stripe]
    # Coded stripes of the values. In an outbox, a stripe without an entry equals the sender's present estimate.
    copies: dict[int, Buffer]


@dataclass(frozen=True, slots=True)
class MemberPart:
    member: Contact
    weight: Weight


@dataclass(frozen=True, slots=True)
class OutboxCopy:
    """Consecutive shares that were committed to `receiver`, sealed. None stands for an empty share."""

    sender_incarnation: int
    receiver: Contact
    first_number: Annotated[int, Range(1, 2**63)]
    shares: tuple[MassShare | None, ...]
    # The receiver's other members, and the weight of those and itself.
    parts: tuple[MemberPart, ...]
    total_weight: Weight
    # When the members compensate their parts. Before that, the copy is not needed.
    due_at: SwarmTime

    @property
    def channel(self) -> Channel:
        return Channel(self.sender_incarnation, self.receiver.incarnation)


@dataclass(frozen=True, slots=True)
class RecordsShare:
    """A serialized `HandoverRecords`: records that a leaver passes to a successor."""

    data: Buffer
    # Either of these may replace `data`. A receiver that ignores them has an empty share.
    outbox_copy: OutboxCopy | None = None
    # A serialized `RecoveredSum`, for a member that was absent.
    recovered_sum: Buffer = b""


Share = MassShare | PublishShare | WeightShare | RecordsShare | StagedShare
SHARES_SERIALIZER: Serializer[list[Share]] = Serializer(list[Share])


@dataclass(frozen=True, slots=True)
class ChannelSummary:
    """What the audit needs of some outboxes and inboxes."""

    # The share that carries them, if they are in handover records.
    records_share_id: ShareId | None
    # The shares that carry weight or handover records.
    weights: dict[ShareId, int]
    # Receiver incarnation -> `Inbox.audit_cursors`.
    cursors: dict[int, dict[int, int]]


@dataclass(frozen=True, slots=True)
class ArchivedShares:
    """The oldest shares of an outbox whose receiver has long been unreachable, moved out of memory."""

    blob_name: str
    count: int
    # How many of them are unacknowledged and carry anything.
    open_count: int
    summaries: tuple[ChannelSummary, ...] = ()
    # False if none of them is of `ShareKind.RETURN`.
    may_have_returns: bool = True


@dataclass(slots=True)
class Outbox:
    """Committed shares. Those up to `acknowledged_number` stay only while their acknowledger may be a clone."""

    # The receiver, or whoever is last known to answer for it.
    receiver: Contact
    # The local clock at the last commit.
    committed_at: float
    # The number of the first share, archived or not.
    first_number: int
    shares: list[Share] = field(default_factory=list)
    archived: ArchivedShares | None = None
    acknowledged_number: int = 0
    acknowledger_incarnation: int = 0
    # The local clock when the outbox last made progress. In handover records, it is relative to the present.
    waiting_since: float = 0.0
    # On an upload channel: the key with which a leaver encrypts the share, or None while the share is encrypted.
    sealing_key: bytes | None = None
    # How many of the first shares `transfer/share_reversal.py` may yet reverse, or None for all.
    reversible_count: int | None = None
    # On an inherited outbox: whether release 0.3 has deleted any earlier share that the receiver lacks.
    may_have_expired_gap: bool = False

    @property
    def last_number(self) -> int:
        return self.first_number + (self.archived.count if self.archived else 0) + len(self.shares) - 1

    def list_shares_after(self, number: int) -> list[Share]:
        """Return the shares in memory whose numbers are above `number`."""
        return self.shares[max(0, len(self.shares) - (self.last_number - number)) :]

    def count_open_shares(self) -> int:
        count = sum(not is_empty(share) for share in self.list_shares_after(self.acknowledged_number))
        return count + (self.archived.open_count if self.archived else 0)


@dataclass(slots=True)
class Inbox:
    """The cursors of all channels to one incarnation, of this peer or of a leaver that it succeeds."""

    # The incarnation of this peer that has answered for the inbox from the start.
    holder_incarnation: int
    # The local clock when that stopped being the running incarnation, or when a successor first got the inbox.
    # In handover records, a negative value is minus the time for which successors have held it.
    ended_at: float | None = None
    # Sender incarnation -> the number of the last share credited.
    cursors: dict[int, int] = field(default_factory=dict)
    # Sender incarnation -> the number of the last share credited that carried weight or handover records.
    audit_cursors: dict[int, int] = field(default_factory=dict)
    # For each leaver that has passed it on: its last incarnation -> the `holder_incarnation` on its disk.
    former_holders: dict[int, int] = field(default_factory=dict)
    # The secret from which the `Outbox.sealing_key` of each upload channel to the incarnation is derived.
    key: int = field(default=0, repr=False)


# It carries nothing, but its outbox makes the sender keep trying to reach the receiver.
EMPTY_SHARE = RecordsShare(b"")


def is_empty(share: Share) -> bool:
    if isinstance(share, PublishShare):
        return share.counted_weight == 0
    return isinstance(share, RecordsShare) and not (share.data or share.outbox_copy or share.recovered_sum)


def get_weight(share: Share) -> int:
    return share.weight if isinstance(share, WeightShare | StagedShare) else 0


def measure_share_bytes(share: Share) -> int:
    """Return the size of the buffers that `share` carries."""
    if isinstance(share, WeightShare):
        return sum(map(len, share.copies.values()))
    if isinstance(share, PublishShare):
        return len(share.publish.data)
    if isinstance(share, MassShare):
        return len(share.block.data) if isinstance(share.block, CodedBlock) else share.block.values.nbytes
    if isinstance(share, RecordsShare) and share.outbox_copy:
        return sum(map(measure_share_bytes, filter(None, share.outbox_copy.shares)))
    return len(share.recovered_sum or share.data) if isinstance(share, RecordsShare) else 0


def is_audited(share: Share) -> bool:
    return bool(share.data if isinstance(share, RecordsShare) else get_weight(share))


def get_stripe(stripes: Sequence[Stripe], index: int) -> Stripe:
    if not 0 <= index < len(stripes):
        raise ProtocolError(f"stripe_index must be from 0 to {len(stripes) - 1}, got {index!r:.40}")
    return stripes[index]


def read_block(block: Block, stripes: Sequence[Stripe]) -> tuple[Stripe, Array, float]:
    """Return the block's stripe, values and scale, or raise ProtocolError."""
    stripe = get_stripe(stripes, block.stripe_index)
    if abs(block.scale) > to_float(MAX_UNITS):
        raise ProtocolError(f"a block's scale of {block.scale:g} is out of range")
    if isinstance(block, CodedBlock):
        return stripe, read_vector(block.data, stripe.bounds), block.scale
    if len(block.values) != stripe.size or block.values.dtype.kind != "f":
        raise ProtocolError(f"expected {stripe.size} floats, got {len(block.values)} of {block.values.dtype}")
    check_magnitude(block.values)
    return stripe, block.values, block.scale
