"""Messages between peers. Each side of a connection starts with Hello; a client that does not join sends none.

Every request is answered at once, in the batch that reads it.
"""

# Other packages import every message, and its parts, from here.
# ruff: noqa: F401
# mypy: implicit-reexport

from pushsum.serialization import Serializer
from pushsum.tensors.schema import MAX_SCHEMA_SIZE_BYTES, TensorSchema
from pushsum.wire.messages.base import Sequenced, Timed
from pushsum.wire.messages.connection import (
    Addresses,
    DepartureNotice,
    Hello,
    JoinCopies,
    Keepalive,
    KeepaliveReply,
    LineageAnnouncement,
    ModelDescription,
    Ping,
    Progress,
    Shuffle,
    UnknownMessage,
)
from pushsum.wire.messages.fleet import DocumentDelivery, DocumentInventory, PieceInventory, PieceReply, PieceRequest
from pushsum.wire.messages.gossip import (
    GossipDecline,
    GossipMean,
    GossipOffer,
    GossipRefinement,
    MeanSummary,
    PairOffer,
    PairReply,
    PairSummary,
)
from pushsum.wire.messages.group import (
    CoordinatorReport,
    LeaveGroup,
    MemberReport,
    OwnerReport,
    Redirect,
    ReleaseReply,
    ReleaseRequest,
    StripeStatus,
    SyncRequest,
)
from pushsum.wire.messages.metrics import MetricHandoverMessage, MetricsMessage
from pushsum.wire.messages.queries import (
    AuditReply,
    AuditRequest,
    EstimateReply,
    EstimateRequest,
    ExportReply,
    ExportRequest,
    NewerEstimateReply,
    NewerEstimateRequest,
)
from pushsum.wire.messages.rebase import DistanceReport, RebaseReply, RebaseRequest
from pushsum.wire.messages.recovery import CheckpointReport, RecoveryMessage, RecoveryReply, RecoveryRequest
from pushsum.wire.messages.routing import (
    MAX_CHAIN_VISIT_COUNT,
    DialBackRequest,
    Introduction,
    IntroductionRequest,
    RelayChain,
    RouteReply,
    RouteRequest,
)
from pushsum.wire.messages.transfer import (
    Acknowledgment,
    Activation,
    Delivery,
    ForkCheckReply,
    ForwardedDelivery,
    IdleReply,
    IdleRequest,
    JoinRecord,
    LocateReply,
    LocateRequest,
)
from pushsum.wire.messages.upload import MAX_TENSOR_RATIO, MaskedUpload, UploadInvitation, UploadOffer, UploadOutcome

# Room for the largest message that does not grow with the model, which is a ledger report.
MAX_SCALAR_MESSAGE_SIZE_BYTES = 16 * 2**20
# Bounds the number of objects in a message.
MAX_HEADER_SIZE_BYTES = 2**20
# A message's index is its tag on the wire, so new ones go at the end. See docs/wire-format.md#compatibility.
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
    | DistanceReport
    | RebaseRequest
    | RebaseReply
    | NewerEstimateRequest
    | NewerEstimateReply
    | IdleRequest
    | IdleReply
    | MetricHandoverMessage
    | JoinCopies
    | RecoveryMessage
)
MESSAGE_SERIALIZER: Serializer[Message] = Serializer(Message, MAX_HEADER_SIZE_BYTES, unknown_member=UnknownMessage())
# For a client that has asked for an `ExportReply`, which has a schema.
EXPORT_SERIALIZER: Serializer[Message] = Serializer(Message, MAX_SCHEMA_SIZE_BYTES, unknown_member=UnknownMessage())


def get_max_message_size(schema: TensorSchema) -> int:
    """Return the size in bytes above which a frame is refused.

    The largest has the records of a leaver with five unconfirmed restarts, each of which resumed up to three vectors.
    """
    return MAX_SCALAR_MESSAGE_SIZE_BYTES + 128 * schema.size
