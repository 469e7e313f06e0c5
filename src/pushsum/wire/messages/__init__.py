"""Messages between peers. Each side of a connection starts with PeerHello; a client that does not join sends none."""

# Other packages import every message, and its parts, from here.
# ruff: noqa: F401
# mypy: implicit-reexport

from pushsum.serialization import Serializer
from pushsum.tensors.schema import MAX_SCHEMA_SIZE_BYTES, TensorSchema
from pushsum.wire.messages.connection import (
    Addresses,
    BudgetNotice,
    BudgetQuery,
    Keepalive,
    KeepaliveReply,
    ModelDescription,
    PeerDeparture,
    PeerHello,
    PeerIdConflict,
    Ping,
    Progress,
    ReferralRequest,
    Referrals,
    Shuffle,
    UnknownMessage,
)
from pushsum.wire.messages.fleet import (
    DocumentDelivery,
    DocumentInventory,
    PieceCall,
    PieceInventory,
    PieceReply,
    PieceRequest,
)
from pushsum.wire.messages.metrics import MetricsMessage
from pushsum.wire.messages.queries import (
    AuditReply,
    AuditRequest,
    EstimateReply,
    EstimateRequest,
    ExportReply,
    ExportRequest,
)
from pushsum.wire.messages.routing import (
    MAX_CHAIN_VISIT_COUNT,
    DialBackRequest,
    Introduction,
    IntroductionRequest,
    RelayChain,
    RouteReply,
    RouteRequest,
)
from pushsum.wire.messages.shares import ShareMessage
from pushsum.wire.messages.upgrade import UpgradeMessage

# Room for the largest message that does not grow with the model, which is the report of an audit.
MAX_SCALAR_MESSAGE_SIZE_BYTES = 16 * 2**20
# Bounds the number of objects in a message.
MAX_HEADER_SIZE_BYTES = 2**20
# A message's index is its tag on the wire, so new ones go at the end. See docs/wire-format.md#compatibility.
Message = (
    UnknownMessage
    | PeerHello
    | ModelDescription
    | Ping
    | Progress
    | PeerDeparture
    | Shuffle
    | Addresses
    | DialBackRequest
    | Keepalive
    | KeepaliveReply
    | RouteRequest
    | RouteReply
    | IntroductionRequest
    | Introduction
    | DocumentInventory
    | DocumentDelivery
    | PieceInventory
    | PieceCall
    | EstimateRequest
    | EstimateReply
    | AuditRequest
    | AuditReply
    | ExportRequest
    | ExportReply
    | ShareMessage
    | MetricsMessage
    | UpgradeMessage
    | ReferralRequest
    | Referrals
    | BudgetNotice
    | BudgetQuery
    | PeerIdConflict
)
MESSAGE_SERIALIZER: Serializer[Message] = Serializer(Message, MAX_HEADER_SIZE_BYTES, unknown_member=UnknownMessage())
# For a client that has asked for an `ExportReply`, which has a schema.
EXPORT_SERIALIZER: Serializer[Message] = Serializer(Message, MAX_SCHEMA_SIZE_BYTES, unknown_member=UnknownMessage())


def get_max_message_size(schema: TensorSchema) -> int:
    """Return the size in bytes above which a frame is refused.

    The largest has one copy of the model, at up to 8 bytes a value. The engine's payloads travel in chunks.
    """
    return MAX_SCALAR_MESSAGE_SIZE_BYTES + 16 * schema.size
