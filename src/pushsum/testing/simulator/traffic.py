"""Which part of a message is model data, and what that data is for."""

from collections import Counter

from pushsum.accounts.layout import MAX_STRIPE_COUNT
from pushsum.engine.bodies import decode_body
from pushsum.pairs.share import PAYLOAD_COUNT
from pushsum.wire.messages import Message, PieceCall, shares
from pushsum.wire.messages.batches import MassRequest
from pushsum.wire.messages.calls import CallReply, CallRequest, ChunkReply, InlinePayload
from pushsum.wire.messages.handover import RemainderShare, SuccessorRequest
from pushsum.wire.messages.pairs import PairHalves, ProxyRequest
from pushsum.wire.messages.reports import JoinDigestsRequest, JoinsRequest
from pushsum.wire.messages.trees import HalfRequest, HolderRequest, SumRequest

TRAFFIC_KINDS = ("upload", "sum", "block", "handover", "relay", "control")
# Of the payloads of each half, only the last is a "sum". The label before it does not grow with the model.
_HALVES = "halves"
# By the type of a call's request, the kind of its payloads and of those of its reply.
_PAYLOAD_KINDS: dict[type, str] = {
    MassRequest: "upload",
    SumRequest: "sum",
    HolderRequest: "sum",
    HalfRequest: "sum",
    PairHalves: _HALVES,
    ProxyRequest: "upload",
    JoinsRequest: "control",
    JoinDigestsRequest: "control",
    SuccessorRequest: "handover",
    RemainderShare: "handover",
}
_MAX_REMEMBERED_COUNT = 200_000


def count_bytes_sent(counters: Counter[str]) -> int:
    return sum(counters[f"{kind}_bytes"] for kind in TRAFFIC_KINDS)


def find_body(message: Message) -> shares.CallBody | None:
    """Return the body of a call's request or reply, unless `message` is neither or its body is sent in chunks."""
    if isinstance(message, CallRequest | CallReply) and isinstance(body := message.content.body, InlinePayload):
        return decode_body(body.data, MAX_STRIPE_COUNT)
    return None


class TrafficClassifier:
    """Follows the calls of one network, since a reply or a chunk does not say what it is for."""

    def __init__(self) -> None:
        # By call id, and by the digest of a payload.
        self._kinds: dict[int | bytes, str] = {}

    def list_payloads(self, message: Message) -> list[tuple[str, int]]:
        """Return the kind and size in bytes of each variable part of `message`. All but "control" are model data."""
        if isinstance(message, PieceCall):
            # The pieces of a generation count as blocks.
            return [] if isinstance(message.message, CallRequest) else self.list_payloads(message.message)
        if isinstance(message, ChunkReply):
            return [(self._kinds.get(message.request.reference.digest, "block"), len(message.data or b""))]
        if not isinstance(message, CallRequest | CallReply):
            return []
        if isinstance(message, CallRequest):
            # Only the plan of a sum is a body that is too large to be inline.
            body = find_body(message)
            kind = "sum" if body is None else _PAYLOAD_KINDS.get(type(body), "block")
            is_seed = isinstance(body, MassRequest) and body.is_unmasking
            self._remember_kind(message.call_id, "control" if is_seed else kind)
        payloads = []
        for index, part in enumerate(message.content.parts):
            kind = self._kinds.get(message.call_id, "block") if index else "control"
            if kind == _HALVES:
                kind = "control" if index % PAYLOAD_COUNT else "sum"
            if isinstance(part, InlinePayload):
                payloads.append((kind, len(part.data)))
            else:
                self._remember_kind(part.digest, kind)
        return payloads

    def _remember_kind(self, key: int | bytes, kind: str) -> None:
        if len(self._kinds) == 2 * _MAX_REMEMBERED_COUNT:
            self._kinds = dict(list(self._kinds.items())[_MAX_REMEMBERED_COUNT:])
        self._kinds[key] = kind
