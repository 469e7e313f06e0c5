"""Messages between peers. Each side of a connection starts with Hello; a client that does not join sends none.

Every request is answered at once, in the batch that reads it.
"""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.arrays import Array, Buffer, Float32Array, Float64Array
from pushsum.base.constraints import MaxLength, Range, StripeIndex, SwarmTime, check_range
from pushsum.base.documents import DocumentKind
from pushsum.codec.batch_plan import SegmentDeclaration, SegmentFormat
from pushsum.codec.key_agreement import KEY_SIZE_BYTES, check_public_key
from pushsum.ledger.channels import Channel
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Contact, Correction, Share, ShareKind
from pushsum.ledger.state import HeaviestPeer
from pushsum.ledger.weights import MAX_UNITS, SignedPeerUnits, Weight
from pushsum.serialization import Serializer
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.configuration import GroupConfiguration, GroupSummary, Member
from pushsum.wire.configuration_updates import ConfigurationDelta
from pushsum.wire.metrics_messages import MetricsMessage

# Room for the largest message that does not grow with the model, which is a ledger report.
MAX_SCALAR_MESSAGE_SIZE_BYTES = 16 * 2**20
# Bounds the number of objects in a message.
MAX_HEADER_SIZE_BYTES = 2**20
MAX_TENSOR_RATIO = 1024.0
# The peers that one search for a chain of relays can visit.
MAX_CHAIN_VISIT_COUNT = 12
Load = Annotated[int, Range(0, 2**32)]
FeatureMask = Annotated[int, Range(0, 2**64 - 1)]
IntroductionToken = Annotated[int, Range(0, 2**63 - 1)]


class Timed:
    """A message with the sender's swarm time, which the receiver's clock observes before any handler runs."""

    __slots__ = ()
    swarm_time: SwarmTime


class Sequenced:
    """A message with the sender's log sequence number, which the receiver records as evidence against forks."""

    __slots__ = ()
    sequence: int


@dataclass(frozen=True, slots=True)
class Addresses:
    """How to reach the sender. It is sent again whenever it changes."""

    # Set once a connection has reached the sender's listener, with its IPv6 address if it has one.
    public: str | None = None
    alternate: str | None = None
    # Otherwise: a public peer that is connected to it, and its punch port on its own network.
    rendezvous: str | None = None
    local: str | None = None


@dataclass(frozen=True, slots=True)
class Hello:
    swarm_id: str
    schema_fingerprint: str
    # Of the tensors that are not averaged, or None if the application gave none.
    constants_fingerprint: str | None
    lineage: Lineage
    joined_weight: Annotated[int, Range(0, MAX_UNITS)]
    addresses: Addresses
    # Where the connection came from, as its acceptor sees it.
    observed_address: str | None
    # A probe only shows that a connection is possible, and is closed after its Hello.
    is_probe: bool
    load: Load
    # The sender has restarted, and wants a ForkCheckReply even if there is no conflict.
    is_unconfirmed: bool
    swarm_time: SwarmTime
    generation_number: int
    round_period_s: float
    settings_version: int
    # Masks of `versions.Feature`: what the sender has, and what it needs the receiver to have.
    features: FeatureMask
    required_features: FeatureMask


@dataclass(frozen=True, slots=True)
class ModelDescription:
    """Follows a Hello with another fingerprint, so that the other end can name the tensors that differ."""

    schema: TensorSchema
    constants: dict[str, str]


@dataclass(frozen=True, slots=True)
class Ping:
    number: int
    is_reply: bool


@dataclass(frozen=True, slots=True)
class Progress:
    """Part of a large message has arrived, so its sender must not time out."""


@dataclass(frozen=True, slots=True)
class ForkCheckReply:
    conflicting_lineage: Lineage | None


@dataclass(frozen=True, slots=True)
class Activation(Sequenced):
    """The sender is no longer fenced."""

    sequence: int


@dataclass(frozen=True, slots=True)
class DepartureNotice(Sequenced):
    """The sender has suspended or, if it names a successor, left."""

    successor: Contact | None
    sequence: int


@dataclass(frozen=True, slots=True)
class LineageAnnouncement:
    """A peer has restarted with this lineage, or this lineage is evidence against a copy of that peer."""

    lineage: Lineage
    address: str | None
    age_rounds: int


@dataclass(frozen=True, slots=True)
class Shuffle:
    # Each with its age in shuffles.
    contacts: tuple[tuple[Contact, int], ...]
    is_reply: bool
    # The sender had lost contact with the receiver, so a partition may have healed.
    is_reconnect: bool
    announcements: tuple[LineageAnnouncement, ...] = ()
    group: GroupSummary | None = None
    # The stripes that the sender owns and, in a reply, its group's owners of those that the receiver does.
    owned_stripes: tuple[StripeIndex, ...] = ()
    owners: tuple[tuple[StripeIndex, Contact], ...] = ()
    # A group that the sender has recently seen.
    other_group: GroupSummary | None = None


@dataclass(frozen=True, slots=True)
class JoinRecord:
    """Asks the receiver to keep the joined weight in the sender's Hello for good."""

    is_reply: bool


@dataclass(frozen=True, slots=True)
class Delivery(Timed, Sequenced):
    channel: Channel
    first_number: Annotated[int, Range(1, 2**63)]
    shares: tuple[Share, ...]
    # About when the first was committed, in swarm time.
    committed_at: SwarmTime
    sequence: int
    # The receiver's may lag, which would understate the age.
    swarm_time: SwarmTime = 0.0
    # The committed shares that did not fit.
    backlog_count: Annotated[int, Range(0, 2**63)] = 0
    # By index, stripes of the first share, a weight share, that are coded against the receiver's estimate.
    residues: dict[StripeIndex, Buffer] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Acknowledgment(Sequenced):
    channel: Channel
    # The receiver's cursor, or None if it cannot credit the channel's shares.
    number: int | None
    # The stripes that the next share, a weight share, must carry.
    missing_stripes: tuple[StripeIndex, ...]
    sequence: int
    # On an upload channel, the last upload that was summed. Later acknowledged ones were refused.
    summed_number: int = 0
    # With a refusal.
    sealing_key: bytes | None = None


@dataclass(frozen=True, slots=True)
class LocateRequest:
    """Asks who answers for the receivers of undelivered shares: receiver incarnation -> last known peer id."""

    receivers: dict[int, int]


@dataclass(frozen=True, slots=True)
class LocateReply:
    # By receiver incarnation.
    contacts: dict[int, Contact]


@dataclass(frozen=True, slots=True)
class MemberReport(Timed, Sequenced):
    """A member's heartbeat to its coordinator. From anyone else, it asks to join."""

    group_id: int
    version: int
    # Its weight leaves out the shares between the two, so that it holds however many of them are in flight.
    member: Member
    estimate_digest: int
    unreachable_owner_ids: tuple[int, ...]
    # A group that this one should merge into.
    merge_candidate: GroupSummary | None
    sequence: int
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class CoordinatorReport(Timed, Sequenced):
    """Answers a MemberReport, and is also sent whenever the configuration changes."""

    # None if the member has it, or gets `delta` instead.
    configuration: GroupConfiguration | None
    estimate_digest: int
    sequence: int
    swarm_time: SwarmTime
    delta: ConfigurationDelta | None = None


@dataclass(frozen=True, slots=True)
class Redirect:
    # None if the sender may be about to coordinate, so that the receiver should ask again.
    coordinator: Contact | None


@dataclass(frozen=True, slots=True)
class LeaveGroup:
    """The sender is no longer a member of the receiver's group."""


@dataclass(frozen=True, slots=True)
class MeanSummary:
    """The weight behind a group's mean on one stripe. `mixing/late_mass.py` defines the rest."""

    weight: Weight
    late_weight: Weight
    unspread_weight: Weight
    heaviest: HeaviestPeer

    @property
    def needs_heavy_partner(self) -> bool:
        return self.late_weight > 0 and self.weight < self.heaviest.weight


@dataclass(frozen=True, slots=True)
class StripeStatus:
    stripe_index: StripeIndex
    digest: int
    # The swarm time of the last publish that mixed the stripe, or None if its estimate is not a mixed one.
    mixed_at: SwarmTime | None
    # The coded estimate, if the receiver asked for it.
    data: bytes | None = None
    is_withheld: bool = False


@dataclass(frozen=True, slots=True)
class OwnerReport(Timed):
    """Follows each round's publishes, also if there were none, and answers a SyncRequest."""

    # Empty if the sender cannot answer yet.
    stripes: tuple[StripeStatus, ...]
    counted_weight: int
    # The receiver's shares up to this number were in the sums that were published. None in an answer.
    included_number: int | None
    # Lower bounds for the peers that are connected now.
    swarm_weight: Weight
    swarm_size: Annotated[float, Range(1, 2**63)]
    heaviest: HeaviestPeer
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class SyncRequest:
    # Samples of each stripe on which the sender's estimate differs. They are empty after a failed decoding.
    samples: dict[StripeIndex, Array]


@dataclass(frozen=True, slots=True)
class GossipOffer(Timed):
    stripe_index: StripeIndex
    exchange_id: Annotated[int, Range(0, 2**63)]
    group_id: int
    # Two groups that both count this peer, one of them wrongly, must not average.
    heaviest_member_id: int
    summary: MeanSummary
    # Of the group's mean, seeded with `exchange_id`, and for each segment the distance that is not worth an exchange.
    sketch: Float32Array
    thresholds: Float64Array
    census: Float64Array
    # The swarm time until which more updates are expected.
    busy_until: SwarmTime
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class GossipDecline:
    """Refuses an offer, or cancels one's own."""

    stripe_index: StripeIndex
    exchange_id: int
    # The stripe's owner in the sender's group: the sender itself if it is only busy.
    owner: Contact | None


@dataclass(frozen=True, slots=True)
class GossipMean(Timed):
    stripe_index: StripeIndex
    exchange_id: int
    summary: MeanSummary
    # For each segment, the RMS distance between the two means, or 0 if it is left out.
    distances: Float64Array
    # The indexes of the segments that are in `exact_values`. The others are in `lattice_data`.
    exact_segments: tuple[int, ...]
    exact_values: Float64Array
    lattice_data: Buffer
    # One of the sender's other partners. Groups with no public member are found only in this way.
    referral: Contact | None
    census: Float64Array
    busy_until: SwarmTime
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class GossipRefinement:
    stripe_index: StripeIndex
    exchange_id: int
    is_reply: bool
    data: Buffer


@dataclass(frozen=True, slots=True)
class EstimateRequest:
    # False if the sender has found no current peer to adopt from, and takes any active peer's estimate.
    needs_current: bool


@dataclass(frozen=True, slots=True)
class EstimateReply:
    """A copy of the estimate, coded by stripe; no mass moves. Empty if the sender is busy or not current."""

    stripes: tuple[Buffer, ...]
    # The swarm time of the sender's last mix.
    mixed_at: SwarmTime | None


@dataclass(frozen=True, slots=True)
class AuditRequest:
    # The ids of the peers to pass it along, of which the last answers.
    route: tuple[int, ...] = ()
    # For each peer that has passed it on, the id of the connection that it came from.
    return_path: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class AuditReply:
    """A serialized LedgerReport, or nothing if the route is broken."""

    report: Buffer
    return_path: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class DialBackRequest:
    port: Annotated[int, Range(1, 65535)]


@dataclass(frozen=True, slots=True)
class Keepalive:
    """The sender needs the connection to stay open, and asks for the receiver's load."""


@dataclass(frozen=True, slots=True)
class KeepaliveReply:
    load: Load
    relay_count: Annotated[int, Range(0, tuning.MAX_RELAY_COUNT)]


@dataclass(frozen=True, slots=True)
class RouteRequest:
    peer_id: int


@dataclass(frozen=True, slots=True)
class RouteReply:
    peer_id: int
    can_introduce: bool
    can_relay: bool
    load: Load
    relay_count: Annotated[int, Range(0, tuning.MAX_RELAY_COUNT)] = 0


@dataclass(frozen=True, slots=True)
class RelayChain:
    """The state of a depth-first search for relays to `target`, which may visit `remaining_count` more peers."""

    target: Contact
    remaining_count: int
    # The initiator, as the first relay knows it.
    origin: Contact | None = None
    # The peer ids from the initiator's to the one before the receiver's.
    path: tuple[int, ...] = ()
    visited_ids: tuple[int, ...] = ()

    def check_invariants(self) -> None:
        check_range("the length of path", len(self.path), 0, len(self.visited_ids))
        check_range("remaining_count", self.remaining_count, 0, MAX_CHAIN_VISIT_COUNT - len(self.visited_ids))


@dataclass(frozen=True, slots=True)
class IntroductionRequest:
    peer_id: int
    token: IntroductionToken
    is_relayed: bool
    chain: RelayChain | None = None


@dataclass(frozen=True, slots=True)
class Introduction:
    contact: Contact
    token: IntroductionToken
    is_relayed: bool
    is_initiator: bool
    # Where the other end's punch port has been observed, and where it is on a network that the two share.
    punch_addresses: Annotated[tuple[str, ...], MaxLength(2)]
    lan_address: str | None
    # For a relay of a chain, the peer ids from the initiator's to the one to which it passes this on.
    return_path: Annotated[tuple[int, ...], MaxLength(MAX_CHAIN_VISIT_COUNT - 1)] = ()


@dataclass(frozen=True, slots=True)
class ForwardedDelivery:
    """From an owner to a relay, with a hash in place of each publish's data; and then complete to the member."""

    # The member, and then the owner.
    peer_id: int
    delivery: Delivery
    is_complete: bool


@dataclass(frozen=True, slots=True)
class PieceInventory:
    """The pieces that the sender has of a generation that it is downloading. It also acknowledges a PieceReply."""

    generation_number: int
    piece_mask: int


@dataclass(frozen=True, slots=True)
class DocumentInventory:
    """The number of the sender's newest signed document of each kind, or 0. It is valid before the Hello too."""

    # Indexed by `DocumentKind`. A kind that only one end lists is ignored.
    numbers: tuple[int, ...]
    needs_reply: bool = False


@dataclass(frozen=True, slots=True)
class DocumentDelivery:
    """A signed document that the receiver's inventory lacks. It is valid before the Hello too."""

    kind: DocumentKind
    data: Buffer


@dataclass(frozen=True, slots=True)
class PieceRequest:
    generation_number: int
    piece_index: int


@dataclass(frozen=True, slots=True)
class PieceReply:
    generation_number: int
    piece_index: int
    # Empty if the sender is busy, or lacks the piece.
    data: Buffer


@dataclass(frozen=True, slots=True)
class UploadOffer:
    """Asks a stripe's owner to include the sender in a batch of masked uploads. It replaces any earlier one."""

    stripe_index: StripeIndex
    kind: ShareKind
    declarations: tuple[SegmentDeclaration, ...]
    public_key: bytes
    # Whether the sender is handing over.
    is_urgent: bool
    is_slow: bool
    # For each segment, the RMS of its whole tensor over its own. Empty unless the upload may be deferred.
    tensor_ratios: tuple[Annotated[float, Range(0, MAX_TENSOR_RATIO)], ...] = ()
    # During a handover, the swarm round whose first batch must include the upload. After that it is overdue.
    due_round: int | None = None

    def check_invariants(self) -> None:
        check_public_key(self.public_key)


@dataclass(frozen=True, slots=True)
class UploadInvitation:
    stripe_index: StripeIndex
    # Whether the sum will have fewer than `min_aggregation_count` updates.
    is_exposed: bool
    # None if there is nobody to share masks with, so that an ordinary upload will do.
    batch_id: Annotated[int, Range(0, 2**127)] | None = None
    formats: tuple[SegmentFormat, ...] = ()
    limits: tuple[int, ...] = ()
    # The public keys of the receiver's neighbors in the batch's ring.
    previous_key: bytes = b""
    next_key: bytes = b""
    sealing_key: bytes = b""
    # Whether to upload nothing until the next update.
    is_deferral: bool = False

    def check_invariants(self) -> None:
        if self.batch_id is not None:
            check_public_key(self.previous_key)
            check_public_key(self.next_key)
            check_range("the size of sealing_key", len(self.sealing_key), KEY_SIZE_BYTES, KEY_SIZE_BYTES)


@dataclass(frozen=True, slots=True)
class MaskedUpload(Sequenced):
    stripe_index: StripeIndex
    batch_id: int
    # Its number on the upload channel. Zero declines the invitation.
    number: Annotated[int, Range(0, 2**63)] = 0
    data: Buffer = b""
    correction: Correction = field(default_factory=Correction)
    sequence: int = 0


@dataclass(frozen=True, slots=True)
class UploadOutcome(Sequenced):
    stripe_index: StripeIndex
    number: int
    # Less than `number` if the upload was refused.
    summed_number: int
    # From the invitation to the upload's arrival, or 0 if unknown.
    duration_s: float
    sequence: int


@dataclass(frozen=True, slots=True)
class ExportRequest:
    """A client asks for a copy of the estimate, if it is current."""


@dataclass(frozen=True, slots=True)
class ExportReply:
    schema: TensorSchema
    stripes: tuple[Buffer, ...]
    # The round of the sender's last mix.
    swarm_round_index: int
    generation_number: int
    # Why there are no stripes.
    refusal: str | None


@dataclass(frozen=True, slots=True)
class UnknownMessage:
    """What a message that a later release has added decodes as. It is ignored."""


# A message's index is its tag on the wire, so new ones go at the end. See docs/wire-format.md#compatibility.
@dataclass(frozen=True, slots=True)
class ReleaseRequest:
    """Asks the former owner `owner_id`, or its successor, to say when it has passed on the sums of those stripes."""

    owner_id: int
    epoch: int
    stripe_indexes: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class ReleaseReply:
    owner_id: int
    epoch: int


@dataclass(frozen=True, slots=True)
class PairSummary:
    """What decides the weights of the two shares in a push-sum exchange."""

    # Negative for a debt.
    weight: SignedPeerUnits
    # Whether the sender last mixed over K rounds ago.
    is_stale: bool
    # Whether the sender gives all its weight, and takes none.
    is_leaving: bool


@dataclass(frozen=True, slots=True)
class PairOffer(Timed):
    summary: PairSummary
    sketch_seed: Annotated[int, Range(0, 2**32)]
    # Of the sender's whole estimate.
    sketch: Float32Array
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class PairReply(Timed):
    summary: PairSummary
    # For each tensor, the RMS distance between the two estimates. None declines the offer.
    distances: Float64Array | None
    # Another peer to which the sender is connected.
    referral: Contact | None
    swarm_time: SwarmTime


# A message's index is its tag on the wire, so new ones go at the end.
Message = (
    Hello
    | ModelDescription
    | Ping
    | Progress
    | ForkCheckReply
    | Activation
    | DepartureNotice
    | Shuffle
    | JoinRecord
    | Delivery
    | Acknowledgment
    | LocateRequest
    | LocateReply
    | MemberReport
    | CoordinatorReport
    | Redirect
    | OwnerReport
    | SyncRequest
    | GossipOffer
    | GossipDecline
    | GossipMean
    | GossipRefinement
    | EstimateRequest
    | EstimateReply
    | AuditRequest
    | AuditReply
    | Addresses
    | DialBackRequest
    | RouteRequest
    | RouteReply
    | IntroductionRequest
    | Introduction
    | LeaveGroup
    | ForwardedDelivery
    | PieceInventory
    | PieceRequest
    | PieceReply
    | UploadOffer
    | UploadInvitation
    | MaskedUpload
    | UploadOutcome
    | ExportRequest
    | ExportReply
    | MetricsMessage
    | UnknownMessage
    | ReleaseRequest
    | ReleaseReply
    | PairOffer
    | PairReply
    | Keepalive
    | KeepaliveReply
    | DocumentInventory
    | DocumentDelivery
)
MESSAGE_SERIALIZER: Serializer[Message] = Serializer(Message, MAX_HEADER_SIZE_BYTES, unknown_member=UnknownMessage())


def get_max_message_size(schema: TensorSchema) -> int:
    """Return the size in bytes above which a frame is refused.

    The largest has the records of a leaver with five unconfirmed restarts, each of which resumed up to three vectors.
    """
    return MAX_SCALAR_MESSAGE_SIZE_BYTES + 128 * schema.size
