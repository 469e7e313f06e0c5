"""Log records. Each says what happened; `transitions.apply_record` derives the new state from it."""

from dataclasses import dataclass

from pushsum.arrays import Array, Buffer, Float64Array
from pushsum.protocol.ledger import Inheritance, Sighting
from pushsum.protocol.shares import Content, Counterparty, Plan, ShareId
from pushsum.results import Receipt
from pushsum.tensors.sparse import SparseVector


@dataclass(frozen=True, slots=True)
class Started:
    incarnation: int
    started_at: int
    resumed: Inheritance | None


@dataclass(frozen=True, slots=True)
class Thawed:
    pass


@dataclass(frozen=True, slots=True)
class SequenceAdvanced:
    """Counts as a share of nothing, which decides a fork in favor of the running incarnation."""


@dataclass(frozen=True, slots=True)
class Adopted:
    # None if there was nobody to adopt from, so that the peer contributes its own model.
    values: Array | None


@dataclass(frozen=True, slots=True)
class UpdateSaved:
    receipt: Receipt
    delta: SparseVector
    is_pending: bool
    checkpoint: bytes | None


@dataclass(frozen=True, slots=True)
class PendingMerged:
    pass


@dataclass(frozen=True, slots=True)
class ShareReserved:
    number: int
    receiver: Counterparty
    weight: int
    plan: Plan


@dataclass(frozen=True, slots=True)
class ShareCommitted:
    """The one record that decides who owns a share."""

    share_id: ShareId
    staged_sequence: int
    keeps_estimate: bool


@dataclass(frozen=True, slots=True)
class ShareAborted:
    share_id: ShareId


@dataclass(frozen=True, slots=True)
class ShareReceived:
    number: int
    sender: Counterparty
    weight: int
    sender_sequence: int
    mixed_at: float
    content: Content


@dataclass(frozen=True, slots=True)
class ShareRefined:
    share_id: ShareId
    data: Buffer


@dataclass(frozen=True, slots=True)
class ShareCredited:
    share_id: ShareId
    # "mix" into the estimate, "replace" the estimate, "defer" to the pending mass, or "hold" for installments.
    mode: str
    # Set if an earlier incarnation staged the share.
    inheritance: Inheritance | None


@dataclass(frozen=True, slots=True)
class ShareClosed:
    """Either end has nothing more to do for the share."""

    share_id: ShareId


@dataclass(frozen=True, slots=True)
class ShareMadeDormant:
    """A later incarnation of the other end has settled the share, but may turn out to be a clone."""

    share_id: ShareId
    clock: float


@dataclass(frozen=True, slots=True)
class InstallmentReleased:
    """Moves `weight` of the first held mass of that sign, and its part of that mass, into the holding."""

    weight: int


@dataclass(frozen=True, slots=True)
class RolledBack:
    fork_depth: int
    owed_mass: Float64Array
    owed_weight: int
    # The negated debt, if links after the fork have resumed it and so must not owe it again.
    write_off: Inheritance | None


@dataclass(frozen=True, slots=True)
class PeerSighted:
    sighting: Sighting


@dataclass(frozen=True, slots=True)
class JoinsDeposited:
    joins: dict[int, int]


@dataclass(frozen=True, slots=True)
class JoinCopied:
    holder_peer_id: int


@dataclass(frozen=True, slots=True)
class AccountsRetired:
    incarnation_count: int


@dataclass(frozen=True, slots=True)
class ContactsSaved:
    view: tuple[str, ...] = ()
    anchors: tuple[str, ...] = ()
    lost: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class ProfileSaved:
    """The swarm clock and the running mean, so that a restart continues from about the same values."""

    clock: float
    # The clock at the peer's round 0; None until it has met another peer.
    clock_origin: float | None
    mixed_at: float | None
    mean_partner_weight: float


@dataclass(frozen=True, slots=True)
class Left:
    pass


Record = (
    Started
    | Thawed
    | SequenceAdvanced
    | Adopted
    | UpdateSaved
    | PendingMerged
    | ShareReserved
    | ShareCommitted
    | ShareAborted
    | ShareReceived
    | ShareRefined
    | ShareCredited
    | ShareClosed
    | ShareMadeDormant
    | InstallmentReleased
    | RolledBack
    | PeerSighted
    | JoinsDeposited
    | JoinCopied
    | AccountsRetired
    | ContactsSaved
    | ProfileSaved
    | Left
)
