"""Messages between peers. Each side of a connection starts with Hello; an auditor sends only AuditRequest."""

from dataclasses import dataclass

from pushsum.arrays import Array, Buffer, Float32Array, Float64Array
from pushsum.protocol.audit import LedgerReport
from pushsum.protocol.ledger import Sighting
from pushsum.protocol.lineage import Lineage
from pushsum.protocol.shares import Content, ShareId
from pushsum.serialization import Serializer
from pushsum.tensors.schema import TensorSchema

# Room for the largest message that does not grow with the model, which is a ledger report.
MAX_SCALAR_MESSAGE_SIZE_BYTES = 16 * 2**20


@dataclass(frozen=True, slots=True)
class Profile:
    """What the sender's partners need to know to choose shares."""

    weight: float
    # Seconds on the swarm clock, now and when the sender last mixed.
    clock: float
    mixed_at: float
    # Rounds that the sender takes for one exchange; at least 1. None before it has measured that, or if it is
    # dial-only: a peer that a leaf cannot dial must not make it one.
    pace: float | None
    is_leaf: bool


@dataclass(frozen=True, slots=True)
class Hello:
    swarm_id: str
    schema_fingerprint: str
    lineage: Lineage
    joined_weight: int
    address: str | None
    # True while the sender is frozen: it wants a Verdict even if there is no objection.
    wants_verdict: bool
    profile: Profile


@dataclass(frozen=True, slots=True)
class Verdict:
    objection: Lineage | None


@dataclass(frozen=True, slots=True)
class Progress:
    """Part of a large message has arrived, so its sender must not time out."""


@dataclass(frozen=True, slots=True)
class Contact:
    address: str
    age_rounds: int


@dataclass(frozen=True, slots=True)
class Rumor:
    """A peer has restarted with this lineage, or this lineage is evidence against a copy of that peer."""

    lineage: Lineage
    address: str | None
    age_rounds: int


@dataclass(frozen=True, slots=True)
class Shuffle:
    contacts: tuple[Contact, ...]
    rumors: tuple[Rumor, ...]
    is_reply: bool
    # The sender had lost contact with the receiver, so a partition may have healed.
    is_reunion: bool


@dataclass(frozen=True, slots=True)
class Deposit:
    """Records for the receiver to keep: the sender's own join, or all its joins and evidence when it leaves."""

    joins: dict[int, int]
    sightings: tuple[Sighting, ...]
    is_leaving: bool


@dataclass(frozen=True, slots=True)
class Deposited:
    is_leaving: bool


@dataclass(frozen=True, slots=True)
class Request:
    """Asks the receiver for an Offer. It answers with one, or with a Decline of number 0."""

    profile: Profile
    is_forced: bool


@dataclass(frozen=True, slots=True)
class Offer:
    number: int
    profile: Profile
    # The sender has no other candidate, so the receiver should accept whatever its weight.
    is_forced: bool
    is_handover: bool
    answers_request: bool
    sketch_seed: int


@dataclass(frozen=True, slots=True)
class Accept:
    number: int
    profile: Profile
    # Of the receiver's estimate; None for a handover.
    sketch: Float32Array | None
    # The receiver has no weight, a debt or pending mass, so it needs the share even if the estimates agree.
    needs_weight: bool


@dataclass(frozen=True, slots=True)
class Decline:
    number: int
    profile: Profile


@dataclass(frozen=True, slots=True)
class Withdraw:
    """No payload follows the accepted offer."""

    number: int
    # If the reason is that the estimates agree, when the sender last mixed.
    agreed_mixed_at: float | None = None


@dataclass(frozen=True, slots=True)
class Payload:
    number: int
    weight: int
    sequence: int
    mixed_at: float
    content: Content


@dataclass(frozen=True, slots=True)
class RefinementRequest:
    number: int
    content: Buffer


@dataclass(frozen=True, slots=True)
class Refinement:
    number: int
    content: Buffer


@dataclass(frozen=True, slots=True)
class Staged:
    number: int
    sequence: int


@dataclass(frozen=True, slots=True)
class Commit:
    share_id: ShareId
    receiver_incarnation: int
    staged_sequence: int
    sequence: int


@dataclass(frozen=True, slots=True)
class Abort:
    share_id: ShareId


@dataclass(frozen=True, slots=True)
class Query:
    """Asks the sender of a staged share for Commit or Abort."""

    share_id: ShareId
    sender_sequence: int


@dataclass(frozen=True, slots=True)
class Ack:
    """The receiver has saved the outcome of a Commit or Abort."""

    share_id: ShareId
    sequence: int


@dataclass(frozen=True, slots=True)
class Forgotten:
    """The sender has closed the share, so the receiver need not acknowledge it again."""

    share_id: ShareId


@dataclass(frozen=True, slots=True)
class GroupJoin:
    epoch: int
    # The address for whose rank the receiver was chosen, and those that have turned the sender away.
    address: str
    excluded: tuple[str, ...]
    profile: Profile
    previous_group_id: int
    sketch: Float32Array


@dataclass(frozen=True, slots=True)
class GroupRedirect:
    epoch: int
    # None if the sender must look for itself.
    address: str | None


@dataclass(frozen=True, slots=True)
class GroupAdmitted:
    epoch: int


@dataclass(frozen=True, slots=True)
class GroupRoster:
    epoch: int
    group_id: int
    # One for each stripe; None is the matchmaker. Empty if there is nothing to exchange or nobody to do it with.
    owner_addresses: tuple[str | None, ...]
    # The stripe that the receiver owns.
    stripe_index: int | None
    member_count: int
    mean_weight: float
    # For each tensor, the typical RMS distance of a member from the group's mean.
    spreads: Float64Array
    has_agreed: bool


@dataclass(frozen=True, slots=True)
class StripeRequest:
    group_id: int
    # The stripe that the sender owns.
    stripe_index: int | None


@dataclass(frozen=True, slots=True)
class StripeInvite:
    """The owner's sketch of its stripe, or None to refuse, and the number of the share that it will return."""

    group_id: int
    number: int
    sketch: Float32Array | None


@dataclass(frozen=True, slots=True)
class StripeUpload:
    group_id: int
    weight: int
    is_refinement: bool
    content: Buffer


@dataclass(frozen=True, slots=True)
class StripeRefinementRequest:
    group_id: int
    content: Buffer


@dataclass(frozen=True, slots=True)
class EstimateRequest:
    # False if the sender has found no current peer to adopt from, and takes any thawed peer's estimate.
    needs_current: bool


@dataclass(frozen=True, slots=True)
class EstimateReply:
    """A copy of the estimate; no mass moves. None if the sender is busy or not current."""

    values: Array | None


@dataclass(frozen=True, slots=True)
class AuditRequest:
    pass


@dataclass(frozen=True, slots=True)
class AuditReply:
    report: LedgerReport


Message = (
    Hello
    | Verdict
    | Progress
    | Shuffle
    | Deposit
    | Deposited
    | Request
    | Offer
    | Accept
    | Decline
    | Withdraw
    | Payload
    | RefinementRequest
    | Refinement
    | Staged
    | Commit
    | Abort
    | Query
    | Ack
    | Forgotten
    | GroupJoin
    | GroupRedirect
    | GroupAdmitted
    | GroupRoster
    | StripeRequest
    | StripeInvite
    | StripeUpload
    | StripeRefinementRequest
    | EstimateRequest
    | EstimateReply
    | AuditRequest
    | AuditReply
)
MESSAGE_SERIALIZER: Serializer[Message] = Serializer(Message)


def get_max_message_size(schema: TensorSchema) -> int:
    """Return the size in bytes above which a frame is refused. The largest payload is the model in float64."""
    return MAX_SCALAR_MESSAGE_SIZE_BYTES + 8 * schema.size
