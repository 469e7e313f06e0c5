"""The inbound calls from other peers.

A call is open until it is refused, answered inline, released or expired. Its key is then recorded as finished, so a
repeated request gets the cached reply or a refusal, and is not delivered again.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Generic, NamedTuple

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.overlay.connections import Contact
from pushsum.rpc.cache import ExpiringCache
from pushsum.rpc.handles import B, Request, RequestState
from pushsum.rpc.link_meter import Transfer
from pushsum.rpc.payloads import Downloads, Fetch, PayloadStore
from pushsum.rpc.transport import Transport
from pushsum.wire.messages.calls import (
    MAX_INLINE_SIZE_BYTES,
    CallContent,
    CallPoll,
    CallRelease,
    CallReleaseReply,
    CallReply,
    CallRequest,
    CallStatus,
    CallStatusCode,
    DownloadReport,
    LinkLoad,
)

_logger = logging.getLogger(__name__)
MAX_OPEN_REQUEST_COUNT = 8192
MAX_FINISHED_REQUEST_COUNT = 32768
MAX_CACHED_REPLY_COUNT = 16384
REPLY_CACHE_CAPACITY_BYTES = 64 * 2**20
# A request expires after this many poll intervals without a poll, plus one failure timeout.
EXPIRY_INTERVALS = 3
_MIN_MEASURED_SIZE_BYTES = 2048
_MAX_MEASURED_REPLY_COUNT = 64


class _CallKey(NamedTuple):
    peer_id: int
    incarnation: int
    call_id: int


@dataclass(slots=True)
class _InboundCall(Generic[B]):
    sender: Contact
    # The fetch until the payloads are complete, and then the request.
    stage: Fetch | Request[B]
    # The `Transport.running_time` of the last request or poll, and the interval that it announced.
    polled_at: float
    poll_interval_ms: int
    received_at: float
    # A reply with pinned payloads.
    reply: CallReply | None = None
    # The upload of that reply, and how much of it the caller has reported.
    upload: Transfer | None = None
    delivered_bytes: int = 0


class Callee(Generic[B]):
    def __init__(
        self,
        transport: Transport,
        store: PayloadStore,
        downloads: Downloads,
        encode: Callable[[B], bytes],
        decode: Callable[[bytes], B],
    ) -> None:
        self._transport = transport
        self._store = store
        self._downloads = downloads
        self._encode = encode
        self._decode = decode
        self._open: dict[_CallKey, _InboundCall[B]] = {}
        self._finished = BoundedDict[_CallKey, None](MAX_FINISHED_REQUEST_COUNT)
        self._replies = ExpiringCache[_CallKey, CallReply](MAX_CACHED_REPLY_COUNT, REPLY_CACHE_CAPACITY_BYTES)
        # The time and the size of each recent inline reply that can measure the link.
        self._inline_replies = BoundedDict[_CallKey, tuple[float, int]](_MAX_MEASURED_REPLY_COUNT)
        self._queue: list[Request[B]] = []

    def enqueue_request(self, request: Request[B]) -> None:
        """Queue `request` for `take_requests`, or refuse it if the queue is full."""
        if len(self._queue) < MAX_OPEN_REQUEST_COUNT:
            self._queue.append(request)
        else:
            request.refuse()

    def take_requests(self) -> list[Request[B]]:
        requests, self._queue = self._queue, []
        return requests

    def handle_call(self, connection: Connection, message: CallRequest | CallPoll) -> None:
        key = _build_key(connection, message.call_id)
        pending = CallStatus(key.call_id, CallStatusCode.PENDING)
        needs_reply = not (isinstance(message, CallPoll) and message.has_reply)
        if (entry := self._open.get(key)) is not None:
            entry.polled_at, entry.poll_interval_ms = self._transport.running_time, message.poll_interval_ms
            self._record_report(entry, message.report if isinstance(message, CallPoll) else None)
            self._send_response(connection, entry.reply if entry.reply and needs_reply else pending)
        elif key in self._finished and (reply := self._replies.get(key)) is not None:
            self._record_inline_report(key, message.report if isinstance(message, CallPoll) else None)
            self._send_response(connection, reply if needs_reply else pending)
        elif key in self._finished:
            self._send_response(connection, CallStatus(key.call_id, CallStatusCode.REFUSED))
        elif isinstance(message, CallPoll):
            self._send_response(connection, CallStatus(key.call_id, CallStatusCode.UNKNOWN))
        else:
            fetch = self._downloads.start_fetch(connection.contact, message.content)
            polled_at, now = self._transport.running_time, self._transport.clock.now
            self._open[key] = _InboundCall(fetch.source, fetch, polled_at, message.poll_interval_ms, now)
            if len(self._open) > MAX_OPEN_REQUEST_COUNT:
                self._refuse_call(key)
            else:
                self._collect_request(key)

    def handle_release(self, connection: Connection, release: CallRelease) -> None:
        if (key := _build_key(connection, release.call_id)) in self._open:
            self._record_report(self._open[key], release.report)
            self._release_call(key, is_delivered=release.is_delivered)
        self._record_inline_report(key, release.report)
        # The request itself may still arrive, on a connection that has been replaced.
        self._finished.put(key, None)
        self._replies.pop(key)
        self._transport.send(connection, CallReleaseReply(release.call_id))

    def collect_requests(self) -> None:
        """Queue or refuse the calls whose fetch has ended. Afterwards, raise ProtocolError if a body was malformed."""
        errors = []
        for key in list(self._open):
            try:
                self._collect_request(key)
            except ProtocolError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def advance(self) -> None:
        clock = self._transport.clock
        self._replies.remove_expired(clock.now)
        if not self._open:
            return
        failure_s = self._transport.connections.timeouts.failure_s
        for key, entry in list(self._open.items()):
            if self._transport.is_due(entry.polled_at + self._compute_expiry_s(entry, failure_s)):
                self._release_call(key, is_delivered=False)
                # `advance` runs last in a batch, so the request's owner needs another batch to see the expiry.
                clock.schedule(clock.now)

    def _record_report(self, entry: _InboundCall[B], report: DownloadReport | None) -> None:
        if report is None or entry.reply is None or (upload := entry.upload) is None:
            return
        transport, entry.delivered_bytes = self._transport, report.received_bytes
        if report.bytes_per_s and transport.connections.requests.uptime_s >= transport.clock.now - upload.started_at:
            size_bytes = entry.reply.content.max_reference_size_bytes
            transport.upload_meter.record_rate(upload, report.bytes_per_s, size_bytes, report.load)

    def _record_inline_report(self, key: _CallKey, report: DownloadReport | None) -> None:
        if report is None or not report.bytes_per_s or (sent := self._inline_replies.get(key)) is None:
            return
        (sent_at, size_bytes), meter, now = sent, self._transport.upload_meter, self._transport.clock.now
        # The caller of a reply that is still arriving knows neither its size nor when it was sent.
        duration_s = min(now - sent_at, (report.received_bytes or MAX_INLINE_SIZE_BYTES) / report.bytes_per_s)
        if report.received_bytes:
            meter.record_delivery(now - duration_s, size_bytes)
        if self._transport.connections.requests.uptime_s >= now - sent_at:
            sizes = (size for time, size in self._inline_replies.values() if time >= sent_at - duration_s)
            count = sum(sizes) / size_bytes + meter.flow_count
            meter.record_inline_rate(key.peer_id, duration_s, size_bytes, count, report.load)

    def _compute_expiry_s(self, entry: _InboundCall[B], failure_s: float) -> float:
        announced_s = min(entry.poll_interval_ms / 1000, tuning.MAX_MEASURED_TIMEOUT_S)
        return EXPIRY_INTERVALS * max(self._transport.clock.period_s, failure_s, announced_s) + failure_s

    def _collect_request(self, key: _CallKey) -> None:
        entry = self._open[key]
        if not isinstance(fetch := entry.stage, Fetch):
            return
        if fetch.has_failed:
            self._refuse_call(key)
        elif not fetch.missing:
            encoded_body, *payloads = fetch.list_parts()
            try:
                body = self._decode(encoded_body)
            except ProtocolError:
                self._refuse_call(key)
                raise
            on_reply, on_refuse = partial(self._answer_call, key), partial(self._refuse_call, key)
            entry.stage = Request(entry.sender, body, payloads, on_reply, on_refuse)
            self.enqueue_request(entry.stage)

    def _answer_call(self, key: _CallKey, body: B, payloads: Sequence[bytes]) -> RequestState:
        entry, connections, data = self._open[key], self._transport.connections, self._encode(body)
        try:
            self._store.check_outbound(payloads)
            content = self._store.pin_content(data, payloads)
        except ValueError as error:
            # Another peer's request must not stop this one.
            _logger.error("Refused a call, whose %s is too large: %s", type(body).__name__, error)
            self._refuse_call(key)
            return RequestState.REFUSED
        entry.upload = self._transport.upload_meter.start_transfer(key.peer_id) if content.references else None
        delay_ms = round(1000 * (self._transport.clock.now - entry.received_at))
        load = self._find_load(content)
        if is_measured := load is not None and not content.references:
            self._inline_replies.put(key, (self._transport.clock.now, content.inline_size_bytes))
        needs_report = is_measured and self._transport.upload_meter.may_be_slow
        reply = CallReply(key.call_id, content, load, delay_ms, needs_report)
        self._send_response(connections.get_by_contact(entry.sender), reply)
        if entry.upload is not None:
            entry.reply = reply
            return RequestState.ANSWERED
        self._close_call(key)
        expires_at = self._transport.clock.now + self._compute_expiry_s(entry, connections.timeouts.failure_s)
        self._replies.put(key, reply, reply.content.inline_size_bytes, expires_at)
        return RequestState.DELIVERED

    def _find_load(self, content: CallContent) -> LinkLoad | None:
        """The delivery of a fast inline reply is not reported, so the other direction may stand in for this one."""
        if not content.references and content.inline_size_bytes < _MIN_MEASURED_SIZE_BYTES:
            return None
        load = self._transport.upload_meter.load
        return load if load.bytes_per_s or content.references else self._transport.download_meter.load

    def _refuse_call(self, key: _CallKey) -> None:
        connection = self._transport.connections.get_by_contact(self._close_call(key).sender)
        self._send_response(connection, CallStatus(key.call_id, CallStatusCode.REFUSED))

    def _release_call(self, key: _CallKey, *, is_delivered: bool) -> None:
        if isinstance(request := self._close_call(key).stage, Request):
            request.record_release(is_delivered=is_delivered)

    def _close_call(self, key: _CallKey) -> _InboundCall[B]:
        entry = self._open.pop(key)
        self._finished.put(key, None)
        if isinstance(entry.stage, Fetch):
            self._downloads.abort_fetch(entry.stage)
        if entry.reply is not None:
            self._store.unpin_content(entry.reply.content)
        if entry.upload is not None:
            self._transport.upload_meter.finish_transfer(entry.upload, entry.delivered_bytes)
        return entry

    def _send_response(self, connection: Connection | None, response: CallReply | CallStatus) -> None:
        """Send `response`. If `connection` is None, the caller reconnects and polls for it."""
        if connection is not None:
            self._transport.send(connection, response)
            if isinstance(response, CallReply):
                self._store.count_inline_bytes(response.content)


def _build_key(connection: Connection, call_id: int) -> _CallKey:
    return _CallKey(connection.contact.peer_id, connection.contact.incarnation, call_id)
