"""The entry point of the package: idempotent request and reply between peers.

A request is delivered at most once. A call has no deadline while its callee is alive, and a prompt small reply costs
two messages. Bodies are opaque here: the layer above supplies `encode` and `decode`.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from random import Random
from typing import Generic

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import compile_check
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections, Contact
from pushsum.rpc.callee import Callee
from pushsum.rpc.caller import Caller, Progress
from pushsum.rpc.handles import B, Call, CallState, Request, RequestState
from pushsum.rpc.link_meter import LinkMeter
from pushsum.rpc.payloads import Downloads, PayloadStore, compute_reference
from pushsum.rpc.transport import Transport
from pushsum.wire.messages import Message
from pushsum.wire.messages.calls import (
    CallMessage,
    CallPoll,
    CallRelease,
    CallReleaseReply,
    CallReply,
    CallRequest,
    CallStatus,
    ChunkReply,
    ChunkRequest,
    PayloadReference,
)

__all__ = ["Call", "CallState", "Calls", "Request", "RequestState"]

# Call ids count up from a random value, so that two instances with the same incarnation do not reuse them.
_FIRST_CALL_ID_BITS = 48
_check_message = compile_check(CallMessage)


class Calls(Generic[B]):
    def __init__(
        self,
        clock: Clock,
        connections: Connections,
        rng: Random,
        counters: Counter[str],
        own_peer_id: int,
        encode: Callable[[B], bytes],
        decode: Callable[[Buffer], B],
        max_payload_size_bytes: int,
        wrap_message: Callable[[CallMessage], Message] = lambda message: message,
        *,
        max_table_size_bytes: int = 0,
    ) -> None:
        """`decode` must raise ProtocolError for a malformed body.

        `wrap_message` is applied to each outbound message, so that two instances can share `connections`. A body or a
        payload may also have up to `max_table_size_bytes`, for data that grows with the swarm's history.
        """
        self.upload_meter, self.download_meter = LinkMeter(clock), LinkMeter(clock)
        transport = Transport(clock, connections, counters, self.upload_meter, self.download_meter, wrap_message)
        self._counters = counters
        self._own_peer_id = own_peer_id
        self._store = PayloadStore(transport, max_payload_size_bytes, max_table_size_bytes)
        self._downloads = Downloads(transport, self._store)
        first_call_id = rng.getrandbits(_FIRST_CALL_ID_BITS)
        self._caller: Caller[B] = Caller(transport, self._store, self._downloads, encode, decode, first_call_id)
        self._callee: Callee[B] = Callee(transport, self._store, self._downloads, encode, decode)
        self._has_local_progress = False

    @property
    def progressed_at(self) -> float:
        """The `clock.now` of the last received chunk, or -inf."""
        return self._downloads.progressed_at

    def get_progress(self, call: Call[B]) -> Progress | None:
        """Return how fast the reply to `call` is arriving, or None if the call is finished or local."""
        return self._caller.get_progress(call)

    def start_call(self, contact: Contact, body: B, payloads: Sequence[bytes] = ()) -> Call[B]:
        """Call `contact`, at once if it is connected. Raise ValueError if `body` or `payloads` exceeds a limit."""
        self._store.check_outbound(payloads)
        if contact.peer_id == self._own_peer_id:
            return self._start_local_call(contact, body, payloads)
        return self._caller.start_call(contact, body, payloads)

    def take_requests(self) -> list[Request[B]]:
        """Return the new requests whose payloads are complete, each exactly once."""
        return self._callee.take_requests()

    def take_has_local_progress(self) -> bool:
        """Return whether a call to `own_peer_id` has started or finished since the last use of this method."""
        has_progress, self._has_local_progress = self._has_local_progress, False
        return has_progress

    def cache_payload(self, data: bytes) -> PayloadReference:
        """Keep `data` for a few rounds, so that a call that names its digest needs no download."""
        reference = compute_reference(data)
        self._store.cache_payload(reference, data)
        return reference

    def evict_payload(self, reference: PayloadReference) -> None:
        self._store.evict_payload(reference)

    def handle_message(self, connection: Connection, message: CallMessage) -> bool:
        """Process `message`, and return True if it is sure to have changed no `Call` or `Request`.

        Raise ProtocolError if it is malformed, or completes a payload with another digest.
        """
        _check_message(message, 0)
        match message:
            case CallRequest() | CallPoll():
                self._callee.handle_call(connection, message)
            case CallRelease():
                self._callee.handle_release(connection, message)
            case CallReply():
                self._caller.handle_reply(connection, message)
            case CallStatus():
                self._caller.handle_status(connection, message)
            case CallReleaseReply():
                self._caller.handle_release_reply(connection, message)
                return True
            case ChunkRequest():
                # Behind a window of chunks, this peer's own requests would leave the other direction idle.
                if self._downloads.has_new_fetch:
                    self._downloads.advance()
                self._store.send_chunk(connection, message)
                return True
            case ChunkReply():
                return not self._handle_chunk(connection, message)
        return False

    def advance(self) -> None:
        """Connect, poll, expire, request chunks, and schedule the timers. Call it last in each batch."""
        self._store.remove_expired()
        self._caller.advance()
        self._callee.advance()
        # Last, so that no chunk is requested for a call that has just ended.
        self._downloads.advance()

    def _handle_chunk(self, connection: Connection, chunk: ChunkReply) -> bool:
        """Return whether `chunk` has ended a fetch."""
        fetch_count = self._downloads.fetch_count
        try:
            self._downloads.handle_chunk(connection, chunk)
        finally:
            if has_ended_fetch := self._downloads.fetch_count < fetch_count:
                # A chunk can end fetches in both directions. All must be collected, even if one step raises.
                with ExitStack() as stack:
                    stack.callback(self._callee.collect_requests)
                    self._caller.collect_replies()
        return has_ended_fetch

    def _start_local_call(self, contact: Contact, body: B, payloads: Sequence[bytes]) -> Call[B]:
        def cancel_call() -> None:
            request.record_release(is_delivered=False)
            self._has_local_progress = True

        def answer_call(reply: B, reply_payloads: Sequence[bytes]) -> RequestState:
            self._store.check_outbound(reply_payloads)
            call.record_result(CallState.ANSWERED, reply, reply_payloads)
            self._has_local_progress = True
            return RequestState.DELIVERED

        def refuse_call() -> None:
            call.record_result(CallState.REFUSED)
            self._counters["calls_refused"] += 1
            self._has_local_progress = True

        call: Call[B] = Call(contact, cancel_call)
        request: Request[B] = Request(contact, body, list(payloads), answer_call, refuse_call)
        self._callee.enqueue_request(request)
        self._has_local_progress = True
        return call
