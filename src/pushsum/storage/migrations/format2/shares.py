"""Shares, the outboxes and inboxes of their channels, and the records that a leaver passed to a successor."""

import enum
from dataclasses import dataclass, field, replace
from typing import Any

from pushsum.base.arrays import Buffer, Float64Array
from pushsum.base.contacts import Contact
from pushsum.serialization import Serializer
from pushsum.upgrade.blocks import Block
from pushsum.upgrade.channels import Channel

# A blob name that stands for the mass `weight * model` of the peer's generation. No such blob exists.
MODEL_MASS_NAME = "generation-model"


class ShareKind(enum.Enum):
    UPLOAD = 0
    UPDATE = 1
    COARSE_UPDATE = 2
    GOSSIP = 3
    RETURN = 4
    SUM = 5
    WITHHELD = 6

    @property
    def has_update(self) -> bool:
        return self in (ShareKind.UPDATE, ShareKind.COARSE_UPDATE)


@dataclass(frozen=True, slots=True)
class MassShare:
    """Mass without weight."""

    kind: ShareKind
    block: Block
    correction: Any = None
    # Not None if it is provisional mass in a handover.
    provisional_account: Any = None
    owner_incarnation: Any = None


@dataclass(frozen=True, slots=True)
class Publish:
    """A change of one stripe of a group's estimate."""

    stripe_index: int
    data: Buffer
    # For each segment, the power of two to which the changed estimate is rounded, or 0.
    grid_steps: Float64Array
    base_digest: Any


@dataclass(frozen=True, slots=True)
class PublishShare:
    """The mass `counted_weight * change`."""

    publish: Publish
    counted_weight: int


@dataclass(frozen=True, slots=True)
class WeightShare:
    """`weight`, and the mass `weight * values`."""

    weight: int
    digests: Any
    # Coded stripes of the values. A stripe without an entry equals the estimate of the disk that has the share.
    copies: dict[int, Buffer]


@dataclass(frozen=True, slots=True)
class OutboxCopy:
    """Sealed duplicates of shares from `sender_incarnation` to `receiver`. None stands for an empty share."""

    sender_incarnation: int
    receiver: Contact
    first_number: int
    shares: tuple[MassShare | None, ...]
    parts: Any
    total_weight: Any
    due_at: Any


@dataclass(frozen=True, slots=True)
class RecordsShare:
    # A serialized `HandoverRecords`, or empty.
    data: Buffer
    outbox_copy: OutboxCopy | None = None
    recovered_sum: Any = None


@dataclass(frozen=True, slots=True)
class StagedShare:
    """The sender has committed its share `number` of format 1, whose mass is a `StagedMass` of the receiver."""

    number: int
    weight: int


@dataclass(frozen=True, slots=True)
class StagedMass:
    blob_name: str
    weight: int
    receiver_incarnation: int


Share = MassShare | PublishShare | WeightShare | RecordsShare | StagedShare
SHARES_SERIALIZER: Serializer[list[Share]] = Serializer(list[Share])
EMPTY_SHARE = RecordsShare(b"")
# By the sender's incarnation and `StagedShare.number`.
StagedMasses = dict[tuple[int, int], StagedMass]


@dataclass(frozen=True, slots=True)
class ArchivedShares:
    """The oldest shares of an outbox, in a blob."""

    blob_name: str
    count: int
    open_count: Any
    summaries: Any = None
    may_have_returns: Any = None


@dataclass(slots=True)
class Outbox:
    receiver: Any
    committed_at: Any
    # The number of the first share, archived or not.
    first_number: int
    shares: list[Share] = field(default_factory=list)
    archived: ArchivedShares | None = None
    acknowledged_number: Any = 0
    acknowledger_incarnation: Any = 0
    waiting_since: Any = 0.0
    # On an upload channel, empty or None while the shares are sealed.
    sealing_key: bytes | None = None
    # 0 if the loser of a fork has rebuilt the shares, which their sender may also have.
    reversible_count: int | None = None
    may_have_expired_gap: Any = False

    @property
    def last_number(self) -> int:
        return self.first_number + (self.archived.count if self.archived else 0) + len(self.shares) - 1


@dataclass(slots=True)
class Inbox:
    """The cursors of all channels to one incarnation, of this peer or of a leaver that it succeeds."""

    # The incarnation of this peer that has answered for the inbox from the start.
    holder_incarnation: int
    ended_at: float | None = None
    # By `Channel.cursor_key`.
    cursors: dict[int, int] = field(default_factory=dict)
    audit_cursors: Any = None
    # For each leaver that has passed it on: its last incarnation -> the `holder_incarnation` on its disk.
    former_holders: dict[int, int] = field(default_factory=dict)
    # The secret from which sealing keys are derived.
    key: int = field(default=0, repr=False)


@dataclass(frozen=True, slots=True)
class ResumedMass:
    """Mass that an incarnation took over from those before it, and owed back if it had resumed an old disk."""

    # Without a blob, the mass is `weight` times the estimate.
    blob_name: str | None
    weight: int
    # The depth of the incarnation that owned it.
    source_depth: int
    # -1 for a debt that has been paid.
    sign: int = 1
    share_id: Any = None

    def mark_paid(self) -> "ResumedMass":
        return replace(self, sign=-self.sign)


@dataclass(slots=True)
class Incarnation:
    incarnation: int
    started_at: int
    # Replay needs to know only whether it is 0, which means that the incarnation has done nothing.
    sequence: int = 0
    resumed: list[ResumedMass] = field(default_factory=list)
    is_confirmed: Any = None
    is_unchecked: Any = None
    unsent_updates: Any = None
    keeps_shares: Any = None
    sum_block_range: Any = None


@dataclass(frozen=True, slots=True)
class Liability:
    """The chain of a leaver. Its successor paid if that had resumed an old disk."""

    chain: list[Incarnation]
    holder_incarnation: int = 0
    received_at: float = 0.0
    former_holders: dict[int, int] = field(default_factory=dict)
    age_s: float = 0.0
    # Whether it is from a suspend.
    is_partial: bool = False


@dataclass(frozen=True, slots=True)
class HandoverRecords:
    joins: Any = None
    observations: Any = None
    outboxes: dict[Channel, Outbox] = field(default_factory=dict)
    inboxes: dict[int, Inbox] = field(default_factory=dict)
    staged: StagedMasses = field(default_factory=dict)
    liabilities: dict[int, Liability] = field(default_factory=dict)
    # The blobs that the other fields name.
    blobs: dict[str, Buffer] = field(default_factory=dict)
    archived_lineages: Any = None


# The limit makes it the serializer of remote data, whose header may be compressed.
HANDOVER_SERIALIZER: Serializer[HandoverRecords] = Serializer(HandoverRecords, 2**31)


def decode_handover_records(share: RecordsShare) -> HandoverRecords:
    return HANDOVER_SERIALIZER.decode(share.data) if share.data else HandoverRecords()
