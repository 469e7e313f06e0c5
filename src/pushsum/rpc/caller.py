"""The outbound calls to other peers.

A request is sent once, and then polled for. Each send is an overlay request, so the overlay pings a callee that does
not respond, and closes its connection if that stays silent.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Generic, NamedTuple

from pushsum.base.limits import BoundedDict
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.overlay.connections import Contact
from pushsum.rpc.handles import B, Call, CallState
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
    ChunkRequest,
    DownloadReport,
    LinkLoad,
)

MAX_OPEN_CALL_COUNT = 8192
MAX_OPEN_RELEASE_COUNT = 4096
# A call fails after this many failure timeouts without a connection.
MAX_DISCONNECTED_TIMEOUTS = 2
# With a call id, these are the keys in `Connection.requests`.
_CALL = "call"
_RELEASE = "call release"
# The callee gets a report of an inline reply that takes both of these times. Any other needs no message.
_MIN_REPORTED_ROUNDS, _MIN_REPORTED_S = 0.1, 0.5


class Progress(NamedTuple):
    duration_s: float
    # An upper bound on the rate of the connection, and the time that the rest of the reply takes at that rate.
    bytes_per_s: float
    remaining_s: float


@dataclass(slots=True)
class _OutboundCall(Generic[B]):
    call_id: int
    call: Call[B]
    content: CallContent
    # When the call started or last had a connection. Earlier dial failures do not count.
    connected_at: float
    started_at: float
    # The `Transport.running_time` since which there has been no connection.
    disconnected_since: float | None = None
    # The connection and the time of the last request or poll.
    connection: Connection | None = None
    sent_at: float = -math.inf
    reply_fetch: Fetch | None = None
    # When the request was sent, the callee's link at its reply, and the round trip of the two.
    requested_at: float = -math.inf
    callee_load: LinkLoad | None = None
    latency_s: float = 0.0
    # For the callee of an inline reply.
    inline_report: DownloadReport | None = None
    # Only if the callee downloads a part of `content`.
    upload: Transfer | None = None


class Caller(Generic[B]):
    def __init__(
        self,
        transport: Transport,
        store: PayloadStore,
        downloads: Downloads,
        encode: Callable[[B], bytes],
        decode: Callable[[bytes], B],
        first_call_id: int,
    ) -> None:
        self._transport = transport
        self._store = store
        self._downloads = downloads
        self._encode = encode
        self._decode = decode
        self._next_call_id = first_call_id
        self._open: dict[int, _OutboundCall[B]] = {}
        # By call id, the unacknowledged releases and the connection on which each was last sent.
        self._releases = BoundedDict[int, tuple[CallRelease, Connection]](MAX_OPEN_RELEASE_COUNT)

    def start_call(self, contact: Contact, body: B, payloads: Sequence[bytes]) -> Call[B]:
        call_id = self._next_call_id
        self._next_call_id += 1
        content = self._store.pin_content(self._encode(body), payloads)
        call: Call[B] = Call(contact, partial(self._cancel_call, call_id))
        now = self._transport.clock.now
        entry = self._open[call_id] = _OutboundCall(call_id, call, content, now, now)
        entry.upload = self._transport.upload_meter.start_transfer(contact.peer_id) if content.references else None
        if len(self._open) > MAX_OPEN_CALL_COUNT:
            self._fail_call(entry)
        else:
            self._advance_call(entry, self._transport.poll_interval_s)
        return call

    def get_progress(self, call: Call[B]) -> Progress | None:
        if (entry := next((each for each in self._open.values() if each.call is call), None)) is None:
            return None
        duration_s = self._transport.clock.now - entry.started_at
        if (fetch := entry.reply_fetch) is None or fetch.transfer is None:
            return Progress(duration_s, 0.0, math.inf)
        bytes_per_s = self._compute_max_rate(fetch, fetch.transfer, 0.0)
        remaining_bytes = sum(each.size_bytes for each in fetch.content.references) - fetch.received_bytes
        return Progress(duration_s, bytes_per_s, remaining_bytes / bytes_per_s)

    def handle_reply(self, connection: Connection, reply: CallReply) -> None:
        entry = self._match_response(connection, reply.call_id)
        if entry is None or entry.reply_fetch is not None:
            return
        entry.callee_load = reply.load
        entry.latency_s = max(0.0, self._transport.clock.now - entry.requested_at - reply.delay_ms / 1000)
        if reply.load is not None and not reply.content.references:
            self._measure_inline_reply(entry, reply, reply.load)
        try:
            entry.reply_fetch = self._downloads.start_fetch(connection.contact, reply.content)
        except ProtocolError:
            self._fail_call(entry)
            raise
        self._collect_reply(entry)

    def handle_status(self, connection: Connection, status: CallStatus) -> None:
        entry = self._match_response(connection, status.call_id)
        if entry is None or status.code is CallStatusCode.PENDING:
            return
        if status.code is CallStatusCode.UNKNOWN and entry.reply_fetch is None:
            self._send_call(entry, connection, is_poll=False)
        else:
            self._fail_call(entry, CallState.REFUSED)

    def handle_release_reply(self, connection: Connection, reply: CallReleaseReply) -> None:
        if self._transport.connections.complete_request(connection, (_RELEASE, reply.call_id)) is not None:
            self._releases.pop(reply.call_id, None)

    def collect_replies(self) -> None:
        """Finish the calls whose fetch has ended. Afterwards, raise ProtocolError if a body was malformed."""
        errors = []
        for entry in list(self._open.values()):
            try:
                self._collect_reply(entry)
            except ProtocolError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def advance(self) -> None:
        if self._open:
            poll_interval_s = self._transport.poll_interval_s
            for entry in list(self._open.values()):
                self._advance_call(entry, poll_interval_s)
        for call_id, (release, connection) in list(self._releases.items()):
            if (_RELEASE, call_id) not in connection.requests:
                del self._releases[call_id]
                self._send_release(connection.contact, release)

    def _advance_call(self, entry: _OutboundCall[B], poll_interval_s: float) -> None:
        clock, connections, contact = self._transport.clock, self._transport.connections, entry.call.contact
        if connections.has_failed(contact, entry.connected_at):
            self._fail_call(entry)
        elif (connection := connections.connect(contact)) is None:
            if entry.disconnected_since is None:
                entry.disconnected_since = self._transport.running_time
            timeout_s = MAX_DISCONNECTED_TIMEOUTS * connections.timeouts.failure_s
            if self._transport.is_due(entry.disconnected_since + timeout_s):
                self._fail_call(entry)
        elif connection.contact.incarnation != contact.incarnation:
            self._fail_call(entry)
        else:
            entry.connected_at, entry.disconnected_since = clock.now, None
            if connection is not entry.connection or clock.is_due(entry.sent_at + poll_interval_s):
                self._send_call(entry, connection, is_poll=entry.connection is not None)

    def _send_call(self, entry: _OutboundCall[B], connection: Connection, *, is_poll: bool) -> None:
        clock, interval_s = self._transport.clock, self._transport.poll_interval_s
        interval_ms = math.ceil(1000 * interval_s)
        message: CallPoll | CallRequest
        if is_poll:
            # A reply may be waiting on a full link, to which each poll would add another copy.
            is_reply_due = (_CALL, entry.call_id) in connection.requests
            if is_reply_due and entry.reply_fetch is None:
                self._measure_arriving_reply(entry, connection)
            has_reply = is_reply_due or entry.reply_fetch is not None
            message = CallPoll(entry.call_id, interval_ms, has_reply, self._measure_download(entry))
        else:
            message = CallRequest(entry.call_id, interval_ms, entry.content)
            self._store.count_inline_bytes(entry.content)
            entry.requested_at = clock.now
        self._transport.send_request(connection, message, (_CALL, entry.call_id))
        entry.connection, entry.sent_at = connection, clock.now
        clock.schedule(clock.now + interval_s)

    def _measure_download(self, entry: _OutboundCall[B]) -> DownloadReport | None:
        """Give the rate of the reply's download to this peer's meter, and return it for the callee's."""
        fetch, transport = entry.reply_fetch, self._transport
        if fetch is None:
            return self._report_awaited_reply(entry)
        if (transfer := fetch.transfer) is None or entry.callee_load is None:
            return entry.inline_report
        now, meter, connection = transport.clock.now, transport.download_meter, entry.connection
        is_moving = not fetch.missing or (connection and connection.progressed_at > (transfer.started_at + now) / 2)
        bytes_per_s = 0
        if is_moving and self._is_undisturbed(entry, transfer.started_at):
            bytes_per_s = math.ceil(self._compute_max_rate(fetch, transfer, entry.latency_s))
            meter.record_rate(transfer, bytes_per_s, fetch.content.max_reference_size_bytes, entry.callee_load)
        load = LinkLoad(meter.load.bytes_per_s, round(meter.count_partners(transfer)))
        return DownloadReport(fetch.received_bytes, bytes_per_s, load)

    def _measure_inline_reply(self, entry: _OutboundCall[B], reply: CallReply, load: LinkLoad) -> None:
        clock, meter, size_bytes = (
            self._transport.clock,
            self._transport.download_meter,
            reply.content.inline_size_bytes,
        )
        meter.record_delivery(clock.now - entry.latency_s, size_bytes)
        if not self._is_undisturbed(entry, entry.requested_at):
            return
        meter.record_inline_rate(entry.call.contact.peer_id, entry.latency_s, size_bytes, len(self._open), load)
        if reply.needs_report or self._is_reported(entry.latency_s):
            entry.inline_report = self._create_inline_report(size_bytes, size_bytes, entry.latency_s)

    def _report_awaited_reply(self, entry: _OutboundCall[B]) -> DownloadReport | None:
        """Return a bound on the rate of an inline reply that is arriving. Its call may be cancelled before it has."""
        connection, duration_s = entry.connection, self._transport.clock.now - entry.requested_at
        if connection is None or connection.progressed_at <= entry.requested_at or not self._is_reported(duration_s):
            return None
        if self._transport.download_meter.has_transfer(entry.call.contact.peer_id):
            return None
        is_undisturbed = self._is_undisturbed(entry, entry.requested_at)
        return self._create_inline_report(0, MAX_INLINE_SIZE_BYTES, duration_s) if is_undisturbed else None

    def _is_reported(self, duration_s: float) -> bool:
        return duration_s >= max(_MIN_REPORTED_S, _MIN_REPORTED_ROUNDS * self._transport.clock.period_s)

    def _create_inline_report(self, received_bytes: int, max_size_bytes: int, duration_s: float) -> DownloadReport:
        """The other open calls share this peer's link only if their replies are arriving too."""
        transport, cutoff = self._transport, self._transport.clock.now - duration_s
        load = transport.download_meter.load
        count = max(load.partner_count, sum(each.progressed_at > cutoff for each in transport.connections))
        bytes_per_s = math.ceil(max_size_bytes / max(duration_s, 1e-3))
        return DownloadReport(received_bytes, bytes_per_s, LinkLoad(load.bytes_per_s, count))

    def _measure_arriving_reply(self, entry: _OutboundCall[B], connection: Connection) -> None:
        """On a very slow link, an inline reply can be arriving for many rounds. Its size is not known until then."""
        now, meter, peer_id = self._transport.clock.now, self._transport.download_meter, entry.call.contact.peer_id
        cutoff = now - self._transport.clock.period_s / 2
        is_arriving = connection.progressed_at > cutoff and not meter.has_transfer(peer_id)
        if is_arriving and self._is_undisturbed(entry, entry.requested_at):
            count = sum(each.progressed_at > cutoff for each in self._transport.connections)
            meter.record_inline_rate(peer_id, now - entry.requested_at, MAX_INLINE_SIZE_BYTES, count, LinkLoad(0, 1))

    def _is_undisturbed(self, entry: _OutboundCall[B], since: float) -> bool:
        """Return whether only the two links count: no relay, new connection or pause of this peer has taken time."""
        connection, uptime_s = entry.connection, self._transport.connections.requests.uptime_s
        is_direct = connection is not None and not connection.is_relayed and connection.opened_at <= since
        return is_direct and uptime_s >= self._transport.clock.now - since

    def _compute_max_rate(self, fetch: Fetch, transfer: Transfer, latency_s: float) -> float:
        """Return an upper bound on the rate from the source of `fetch`, whose next chunk may have nearly arrived."""
        next_chunk_bytes = ChunkRequest(next(iter(fetch.missing)), 0).size_bytes if fetch.missing else 0
        duration_s = self._transport.clock.now - transfer.started_at
        # The reply may have waited behind other chunks, so at most half of the time counts as its round trip.
        return (transfer.flow_byte_count + next_chunk_bytes) / max(duration_s - latency_s, duration_s / 2, 1e-3)

    def _match_response(self, connection: Connection, call_id: int) -> _OutboundCall[B] | None:
        """Complete the overlay request of `call_id`. Return the call if it is open and was sent to that peer."""
        self._transport.connections.complete_request(connection, (_CALL, call_id))
        if (entry := self._open.get(call_id)) is None:
            return None
        callee, sender = entry.call.contact, connection.contact
        return entry if (callee.peer_id, callee.incarnation) == (sender.peer_id, sender.incarnation) else None

    def _collect_reply(self, entry: _OutboundCall[B]) -> None:
        if (fetch := entry.reply_fetch) is None:
            return
        if fetch.has_failed:
            self._fail_call(entry)
        elif not fetch.missing:
            encoded_body, *payloads = fetch.list_parts()
            try:
                body = self._decode(encoded_body)
            except ProtocolError:
                self._fail_call(entry)
                raise
            entry.call.record_result(CallState.ANSWERED, body, payloads)
            self._close_call(entry, needs_release=bool(fetch.received or entry.inline_report))

    def _cancel_call(self, call_id: int) -> None:
        self._close_call(self._open[call_id], needs_release=True)

    def _fail_call(self, entry: _OutboundCall[B], state: CallState = CallState.FAILED) -> None:
        entry.call.record_result(state)
        self._transport.counters["calls_refused" if state is CallState.REFUSED else "calls_failed"] += 1
        # `advance` runs last in a batch, so the call's owner needs another batch to see the failure.
        self._transport.clock.schedule(self._transport.clock.now)
        self._close_call(entry, needs_release=state is CallState.FAILED)

    def _close_call(self, entry: _OutboundCall[B], *, needs_release: bool) -> None:
        del self._open[entry.call_id]
        self._store.unpin_content(entry.content)
        if entry.upload is not None:
            self._transport.upload_meter.finish_transfer(entry.upload, 0)
        report = self._measure_download(entry)
        if entry.reply_fetch is not None:
            self._downloads.abort_fetch(entry.reply_fetch)
        if needs_release and entry.connection is not None:
            is_delivered = entry.call.state is CallState.ANSWERED
            self._send_release(entry.call.contact, CallRelease(entry.call_id, is_delivered, report))

    def _send_release(self, callee: Contact, release: CallRelease) -> None:
        """Send `release` if `callee` is connected. Otherwise the callee's request expires."""
        if (connection := self._transport.connections.get_by_contact(callee)) is not None:
            self._transport.send_request(connection, release, (_RELEASE, release.call_id))
            self._releases.put(release.call_id, (release, connection))
