"""Content-addressed payloads: `PayloadStore` serves them, and `Downloads` pulls them in chunks.

A download belongs to a digest and not to a call, so every call that names the digest shares or resumes it. A chunk
request has no timeout. It is repeated only when the overlay has found it lost, so a slow chunk is never sent twice
by one source.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import xxhash

from pushsum.base.constraints import check_range
from pushsum.base.limits import BoundedDict
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.overlay.connections import Contact
from pushsum.rpc.cache import ExpiringCache
from pushsum.rpc.link_meter import Transfer
from pushsum.rpc.transport import Transport
from pushsum.wire.messages.calls import (
    MAX_BODY_SIZE_BYTES,
    MAX_INLINE_SIZE_BYTES,
    MAX_PAYLOAD_COUNT,
    MAX_TOTAL_INLINE_SIZE_BYTES,
    CallContent,
    CallPart,
    ChunkReply,
    ChunkRequest,
    InlinePayload,
    PayloadReference,
)

# For each connection. It is 2 s at 2 Mbit/s, and four times the bandwidth-delay product of 20 Mbit/s and 50 ms.
WINDOW_SIZE_BYTES = 512 * 2**10
MAX_WINDOW_CHUNK_COUNT = 256
# Heartbeats and replies wait behind a window. One that takes longer than both of these times shrinks.
_MAX_WINDOW_ROUNDS, _MIN_WINDOW_S = 0.25, 0.5
# By whether the connection is relayed. Two chunks keep a link busy, and a relay has other tunnels that do.
_MIN_WINDOW_FRACTIONS = {False: 0.5, True: 0.25}
_MAX_NARROW_WINDOW_COUNT = 256
MAX_DOWNLOAD_COUNT = 16 * MAX_PAYLOAD_COUNT
MAX_CACHED_PAYLOAD_COUNT = 4 * MAX_PAYLOAD_COUNT
# Each capacity is the larger of a size and a number of payloads of the maximum size.
MIN_DOWNLOAD_CAPACITY_BYTES = 4 * 2**30
DOWNLOAD_CAPACITY_PAYLOADS = 16
MIN_CACHE_CAPACITY_BYTES = 256 * 2**20
CACHE_CAPACITY_PAYLOADS = 4
# In poll intervals, each of which is at least one round.
CACHE_RETENTION_INTERVALS = 4
SUSPENDED_RETENTION_INTERVALS = 8


def compute_reference(data: bytes) -> PayloadReference:
    return PayloadReference(xxhash.xxh3_128_digest(data), len(data))


class PayloadStore:
    """The complete payloads: those that open calls have pinned, and the cached ones."""

    def __init__(self, transport: Transport, max_payload_size_bytes: int, max_table_size_bytes: int = 0) -> None:
        self._transport = transport
        self.max_payload_size_bytes = max_payload_size_bytes
        self._body_limit_bytes = max(MAX_BODY_SIZE_BYTES, max_table_size_bytes)
        self._payload_limit_bytes = max(max_payload_size_bytes, max_table_size_bytes)
        self.cache_capacity_bytes = max(MIN_CACHE_CAPACITY_BYTES, CACHE_CAPACITY_PAYLOADS * max_payload_size_bytes)
        self._cache = ExpiringCache[PayloadReference, bytes](MAX_CACHED_PAYLOAD_COUNT, self.cache_capacity_bytes)
        # Reference -> (data, pin count). The limits on open calls and requests bound it.
        self._pinned: dict[PayloadReference, tuple[bytes, int]] = {}

    def get_payload(self, reference: PayloadReference) -> bytes | None:
        return entry[0] if (entry := self._pinned.get(reference)) else self._cache.get(reference)

    def cache_payload(self, reference: PayloadReference, data: bytes) -> None:
        expires_at = self._transport.clock.now + CACHE_RETENTION_INTERVALS * self._transport.poll_interval_s
        self._cache.put(reference, data, len(data), expires_at)

    def evict_payload(self, reference: PayloadReference) -> None:
        self._cache.pop(reference)

    def check_outbound(self, payloads: Sequence[bytes]) -> None:
        """Raise ValueError if `payloads` exceeds the limit on their count or on the size of one."""
        if len(payloads) > MAX_PAYLOAD_COUNT:
            raise ValueError(f"payloads must have at most {MAX_PAYLOAD_COUNT} elements, got {len(payloads)}")
        if (size_bytes := max(map(len, payloads), default=0)) > self._payload_limit_bytes:
            raise ValueError(f"a payload must have at most {self._payload_limit_bytes} bytes, got {size_bytes}")

    def check_inbound(self, content: CallContent) -> None:
        """Raise ProtocolError if the body or a payload of `content` exceeds its size limit."""
        body_size_bytes, *payload_sizes = (
            len(part.data) if isinstance(part, InlinePayload) else part.size_bytes for part in content.parts
        )
        check_range("the size of a body", body_size_bytes, 0, self._body_limit_bytes)
        check_range("the size of a payload", max(payload_sizes, default=0), 0, self._payload_limit_bytes)

    def pin_content(self, body: bytes, payloads: Sequence[bytes]) -> CallContent:
        """Return the wire form of `body` and `payloads`, and serve what is not inline until `unpin_content`."""
        if len(body) > self._body_limit_bytes:
            raise ValueError(f"the encoded body must have at most {self._body_limit_bytes} bytes, got {len(body)}")
        parts: list[CallPart] = []
        available_bytes = MAX_TOTAL_INLINE_SIZE_BYTES
        for data in (body, *payloads):
            if len(data) <= min(MAX_INLINE_SIZE_BYTES, available_bytes):
                available_bytes -= len(data)
                parts.append(InlinePayload(data))
            else:
                reference = compute_reference(data)
                pinned_data, pin_count = self._pinned.get(reference, (data, 0))
                self._pinned[reference] = pinned_data, pin_count + 1
                parts.append(reference)
        return CallContent(parts[0], tuple(parts[1:]))

    def unpin_content(self, content: CallContent) -> None:
        for reference in content.references:
            data, pin_count = self._pinned.pop(reference)
            if pin_count > 1:
                self._pinned[reference] = data, pin_count - 1

    def count_inline_bytes(self, content: CallContent) -> None:
        """Add the inline payloads of `content`, which is being sent, to `payload_bytes_sent`."""
        sizes = (len(part.data) for part in content.payloads if isinstance(part, InlinePayload))
        self._transport.counters["payload_bytes_sent"] += sum(sizes)

    def send_chunk(self, connection: Connection, request: ChunkRequest) -> None:
        if (data := self.get_payload(request.reference)) is not None:
            data = data[request.offset : request.offset + request.size_bytes]
            self._transport.counters["payload_bytes_sent"] += len(data)
        self._transport.send(connection, ChunkReply(request, data))

    def remove_expired(self) -> None:
        self._cache.remove_expired(self._transport.clock.now)


@dataclass(eq=False, slots=True)
class Fetch:
    """The reception of one message's `content` from `source`."""

    source: Contact
    content: CallContent
    received: dict[PayloadReference, bytes] = field(default_factory=dict)
    # A dict for its order.
    missing: dict[PayloadReference, None] = field(default_factory=dict)
    missing_size_bytes: int = 0
    has_failed: bool = False
    # None if nothing was missing at the start.
    transfer: Transfer | None = None
    # The size of the chunks that `source` has sent for it.
    received_bytes: int = 0

    def list_parts(self) -> list[bytes]:
        """Return the encoded body and then the payloads. `missing` must be empty."""
        return [part.data if isinstance(part, InlinePayload) else self.received[part] for part in self.content.parts]


@dataclass(slots=True)
class _Download:
    chunks: dict[int, bytes] = field(default_factory=dict)
    first_missing_index: int = 0
    fetches: list[Fetch] = field(default_factory=list)

    def add_chunk(self, index: int, data: bytes) -> None:
        self.chunks[index] = data
        while self.first_missing_index in self.chunks:
            self.first_missing_index += 1

    def take_data(self) -> bytes:
        chunks, self.chunks, self.first_missing_index = self.chunks, {}, 0
        return b"".join(chunks[index] for index in range(len(chunks)))


class Downloads:
    """The incomplete payloads. A download is active while a fetch needs it, and suspended afterwards."""

    def __init__(self, transport: Transport, store: PayloadStore) -> None:
        self._transport = transport
        self._store = store
        self._fetches: dict[Fetch, None] = {}
        self._active: dict[PayloadReference, _Download] = {}
        self._available_bytes = max(
            MIN_DOWNLOAD_CAPACITY_BYTES, DOWNLOAD_CAPACITY_PAYLOADS * store.max_payload_size_bytes
        )
        self._suspended = ExpiringCache[PayloadReference, _Download](
            MAX_CACHED_PAYLOAD_COUNT, store.cache_capacity_bytes
        )
        # A dict for its order.
        self._in_flight: dict[tuple[Connection, ChunkRequest], None] = {}
        # By peer id, the fraction of `WINDOW_SIZE_BYTES` that a source gets, if that is below 1.
        self._window_fractions = BoundedDict[int, float](_MAX_NARROW_WINDOW_COUNT)
        self.progressed_at = -math.inf
        # Whether a fetch has started since the last `advance`.
        self.has_new_fetch = False

    @property
    def fetch_count(self) -> int:
        return len(self._fetches)

    def start_fetch(self, source: Contact, content: CallContent) -> Fetch:
        """Start to download what the store lacks of `content`. The result has failed if that exceeds the capacity."""
        self._store.check_inbound(content)
        fetch = Fetch(source, content)
        for reference in dict.fromkeys(content.references):
            if (data := self._store.get_payload(reference)) is not None:
                fetch.received[reference] = data
            else:
                fetch.missing[reference] = None
                fetch.missing_size_bytes += reference.size_bytes
        added = [reference for reference in fetch.missing if reference not in self._active]
        added_bytes = sum(reference.size_bytes for reference in added)
        if len(self._active) + len(added) > MAX_DOWNLOAD_COUNT or added_bytes > self._available_bytes:
            fetch.has_failed = True
        elif fetch.missing:
            self._fetches[fetch], self.has_new_fetch = None, True
            fetch.transfer = self._transport.download_meter.start_transfer(source.peer_id)
            self._available_bytes -= added_bytes
            for reference in added:
                self._active[reference] = self._suspended.pop(reference) or _Download()
            for reference in fetch.missing:
                self._active[reference].fetches.append(fetch)
        return fetch

    def abort_fetch(self, fetch: Fetch) -> None:
        """Fail `fetch` unless it has ended, and keep what it has received for a later fetch."""
        if fetch not in self._fetches:
            return
        self._end_fetch(fetch)
        fetch.has_failed = True
        for reference, data in fetch.received.items():
            self._store.cache_payload(reference, data)
        for reference in fetch.missing:
            download = self._active[reference]
            download.fetches.remove(fetch)
            if not download.fetches:
                self._deactivate_download(reference)
                self._suspend_download(reference, download)

    def handle_chunk(self, connection: Connection, reply: ChunkReply) -> None:
        """Store `reply` if it was requested on `connection`. Raise ProtocolError for a digest mismatch."""
        request, reference, sender_id = reply.request, reply.request.reference, connection.contact.peer_id
        if (connection, request) not in self._in_flight:
            return
        del self._in_flight[connection, request]
        if duration_s := self._transport.connections.complete_request(connection, request):
            self._resize_window(connection, duration_s)
        if reply.data is None:
            self._abort_fetches_from(connection.contact, reference)
            return
        self.progressed_at = self._transport.clock.now
        self._transport.download_meter.record_bytes(sender_id, len(reply.data))
        download = self._active.get(reference) or self._suspended.pop(reference) or _Download()
        if fetch := next((each for each in download.fetches if each.source.peer_id == sender_id), None):
            fetch.received_bytes += len(reply.data)
        download.add_chunk(request.index, reply.data)
        if download.first_missing_index < reference.chunk_count:
            if not download.fetches:
                self._suspend_download(reference, download)
        elif compute_reference(data := download.take_data()) == reference:
            self._complete_download(reference, download, data)
        else:
            self._abort_fetches_from(connection.contact, reference)
            raise ProtocolError(f"a payload of {len(data)} bytes does not match its digest {reference.digest.hex()}")

    def advance(self) -> None:
        """Forget the lost chunk requests, and fill the window of each connection."""
        self._suspended.remove_expired(self._transport.clock.now)
        self.has_new_fetch = False
        if not self._fetches and not self._in_flight:
            return
        used_bytes: Counter[Connection] = Counter()
        # The chunks that a source of an open fetch is sending. One that a former source owes is requested again.
        expected: set[ChunkRequest] = set()
        for connection, request in list(self._in_flight):
            if request not in connection.requests:
                del self._in_flight[connection, request]
                continue
            used_bytes[connection] += _compute_window_cost_bytes(request)
            fetches = download.fetches if (download := self._active.get(request.reference)) else ()
            if any(each.source.peer_id == connection.contact.peer_id for each in fetches):
                expected.add(request)
        # Smallest first, so that a long download does not block the other calls on its connection.
        for fetch in sorted(self._fetches, key=lambda each: each.missing_size_bytes):
            if (source := self._transport.connections.get_by_contact(fetch.source)) is None:
                continue
            window_bytes = WINDOW_SIZE_BYTES * self._window_fractions.get(fetch.source.peer_id, 1.0)
            for request in self._iterate_unrequested_chunks(fetch, expected):
                used_bytes[source] += _compute_window_cost_bytes(request)
                if used_bytes[source] > window_bytes:
                    break
                self._in_flight[source, request] = None
                expected.add(request)
                self._transport.send_request(source, request, request)

    def _resize_window(self, connection: Connection, duration_s: float) -> None:
        """`duration_s` is that of one chunk, which has waited for the others in its window."""
        peer_id = connection.contact.peer_id
        max_duration_s = max(_MAX_WINDOW_ROUNDS * self._transport.clock.period_s, _MIN_WINDOW_S)
        fraction = self._window_fractions.pop(peer_id, 1.0) * min(2.0, max_duration_s / duration_s)
        if fraction < 1:
            self._window_fractions.put(peer_id, max(fraction, _MIN_WINDOW_FRACTIONS[connection.is_relayed]))

    def _iterate_unrequested_chunks(self, fetch: Fetch, expected: set[ChunkRequest]) -> Iterator[ChunkRequest]:
        for reference in fetch.missing:
            download = self._active[reference]
            for index in range(download.first_missing_index, reference.chunk_count):
                if index not in download.chunks and (request := ChunkRequest(reference, index)) not in expected:
                    yield request

    def _complete_download(self, reference: PayloadReference, download: _Download, data: bytes) -> None:
        if not download.fetches:
            self._store.cache_payload(reference, data)
            return
        self._deactivate_download(reference)
        for fetch in download.fetches:
            del fetch.missing[reference]
            fetch.missing_size_bytes -= reference.size_bytes
            fetch.received[reference] = data
            if not fetch.missing:
                self._end_fetch(fetch)

    def _end_fetch(self, fetch: Fetch) -> None:
        del self._fetches[fetch]
        assert fetch.transfer is not None, "an open fetch has a transfer"
        self._transport.download_meter.finish_transfer(fetch.transfer, fetch.received_bytes)

    def _abort_fetches_from(self, source: Contact, reference: PayloadReference) -> None:
        if (download := self._active.get(reference)) is not None:
            for fetch in [each for each in download.fetches if each.source.peer_id == source.peer_id]:
                self.abort_fetch(fetch)

    def _deactivate_download(self, reference: PayloadReference) -> None:
        del self._active[reference]
        self._available_bytes += reference.size_bytes

    def _suspend_download(self, reference: PayloadReference, download: _Download) -> None:
        if download.chunks:
            expires_at = self._transport.clock.now + SUSPENDED_RETENTION_INTERVALS * self._transport.poll_interval_s
            self._suspended.put(reference, download, sum(map(len, download.chunks.values())), expires_at)


def _compute_window_cost_bytes(request: ChunkRequest) -> int:
    return max(request.size_bytes, WINDOW_SIZE_BYTES // MAX_WINDOW_CHUNK_COUNT)
