"""The messages of idempotent calls between peers, and of their content-addressed payloads."""

import enum
from dataclasses import dataclass
from typing import Annotated

from pushsum.base.constraints import MaxLength, Range, check_range

CHUNK_SIZE_BYTES = 128 * 2**10
DIGEST_SIZE_BYTES = 16
MAX_BODY_SIZE_BYTES = 16 * 2**20
MAX_INLINE_SIZE_BYTES = 32 * 2**10
# The limits of one message.
MAX_TOTAL_INLINE_SIZE_BYTES = 256 * 2**10
MAX_PAYLOAD_COUNT = 4096

CallId = Annotated[int, Range(0, 2**63 - 1)]
# The time until the caller's next poll. It depends on round trips that the callee has not measured.
PollIntervalMs = Annotated[int, Range(0, 2**53)]


@dataclass(frozen=True, slots=True)
class InlinePayload:
    data: Annotated[bytes, MaxLength(MAX_INLINE_SIZE_BYTES)]


@dataclass(frozen=True, slots=True)
class PayloadReference:
    """Names a payload that the receiver downloads in chunks. `digest` is its xxh3_128."""

    digest: bytes
    size_bytes: Annotated[int, Range(1, 2**53)]

    @property
    def chunk_count(self) -> int:
        return -(-self.size_bytes // CHUNK_SIZE_BYTES)

    def check_invariants(self) -> None:
        check_range("the length of PayloadReference.digest", len(self.digest), DIGEST_SIZE_BYTES, DIGEST_SIZE_BYTES)


CallPart = InlinePayload | PayloadReference


@dataclass(frozen=True, slots=True)
class CallContent:
    body: CallPart
    payloads: Annotated[tuple[CallPart, ...], MaxLength(MAX_PAYLOAD_COUNT)] = ()

    @property
    def parts(self) -> tuple[CallPart, ...]:
        return self.body, *self.payloads

    @property
    def references(self) -> list[PayloadReference]:
        return [part for part in self.parts if isinstance(part, PayloadReference)]

    @property
    def max_reference_size_bytes(self) -> int:
        return max((each.size_bytes for each in self.references), default=0)

    @property
    def inline_size_bytes(self) -> int:
        return sum(len(part.data) for part in self.parts if isinstance(part, InlinePayload))

    def check_invariants(self) -> None:
        check_range("CallContent.inline_size_bytes", self.inline_size_bytes, 0, MAX_TOTAL_INLINE_SIZE_BYTES)


@dataclass(frozen=True, slots=True)
class LinkLoad:
    """One direction of the sender's link (`rpc/link_meter.py`)."""

    # The highest rate that it has recently carried, or 0 if it has measured none.
    bytes_per_s: Annotated[int, Range(0, 2**53)]
    # The peers that share it.
    partner_count: Annotated[int, Range(1, 2**32)]


@dataclass(frozen=True, slots=True)
class DownloadReport:
    """How the download of a reply has gone so far."""

    received_bytes: Annotated[int, Range(0, 2**53)]
    # An upper bound on the rate of its connection, or 0 if something other than the two links may have delayed it.
    bytes_per_s: Annotated[int, Range(0, 2**53)]
    load: LinkLoad


@dataclass(frozen=True, slots=True)
class CallRequest:
    call_id: CallId
    poll_interval_ms: PollIntervalMs
    content: CallContent


@dataclass(frozen=True, slots=True)
class CallReply:
    call_id: CallId
    content: CallContent
    # None if `content` is too small to measure a link.
    load: LinkLoad | None = None
    # The time from the arrival of the request until this reply.
    delay_ms: Annotated[int, Range(0, 2**53)] = 0
    # Whether the caller reports the rate of an inline `content` even if that is high, since the callee may be slow.
    needs_report: bool = False


@dataclass(frozen=True, slots=True)
class CallPoll:
    """Keeps a call open. The response is the CallReply, if there is one and not `has_reply`, or else a CallStatus."""

    call_id: CallId
    poll_interval_ms: PollIntervalMs
    # Also true while the response to the last request or poll is still on its way, since that may be the reply.
    has_reply: bool
    report: DownloadReport | None = None


class CallStatusCode(enum.Enum):
    PENDING = 0
    # The callee has no record of the call, so the caller repeats its CallRequest.
    UNKNOWN = 1
    REFUSED = 2


@dataclass(frozen=True, slots=True)
class CallStatus:
    call_id: CallId
    code: CallStatusCode


@dataclass(frozen=True, slots=True)
class CallRelease:
    """Ends a call. If `is_delivered`, the caller has downloaded the reply; otherwise it has cancelled the call."""

    call_id: CallId
    is_delivered: bool
    report: DownloadReport | None = None


@dataclass(frozen=True, slots=True)
class CallReleaseReply:
    call_id: CallId


@dataclass(frozen=True, slots=True)
class ChunkRequest:
    reference: PayloadReference
    index: int

    @property
    def offset(self) -> int:
        return self.index * CHUNK_SIZE_BYTES

    @property
    def size_bytes(self) -> int:
        return min(CHUNK_SIZE_BYTES, self.reference.size_bytes - self.offset)

    def check_invariants(self) -> None:
        check_range("ChunkRequest.index", self.index, 0, self.reference.chunk_count - 1)


@dataclass(frozen=True, slots=True)
class ChunkReply:
    request: ChunkRequest
    # None if the sender does not have the payload.
    data: bytes | None

    def check_invariants(self) -> None:
        if self.data is not None:
            size_bytes = self.request.size_bytes
            check_range("the length of ChunkReply.data", len(self.data), size_bytes, size_bytes)


CallMessage = (
    CallRequest | CallReply | CallPoll | CallStatus | CallRelease | CallReleaseReply | ChunkRequest | ChunkReply
)
