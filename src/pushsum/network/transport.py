"""All connections of one peer: dialing, punching, tunnelling, relaying, accepting within limits, and closing."""

import asyncio
import contextlib
import itertools
import logging
import math
import socket
from collections.abc import Callable, Container, Iterable, Sequence

from pushsum.base.arrays import Buffer
from pushsum.base.descriptors import Headroom, can_accept_connection
from pushsum.errors import InvalidInputError
from pushsum.identity.credentials import Credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network.addresses import configure_socket
from pushsum.network.connection import TlsConnection
from pushsum.network.events import Disconnected, NetworkEvent
from pushsum.network.link import Link
from pushsum.network.punching import PunchPort
from pushsum.network.relay import Relay
from pushsum.network.shaping import RateLimiter, Shaping
from pushsum.network.sockets import Listener

# Above either limit, or near the process's descriptor limit, new inbound connections wait in the kernel's backlog.
MAX_CONNECTION_COUNT = 768
MAX_INBOUND_HANDSHAKE_COUNT = 32
# The limits of a dedicated seed.
MAX_SEED_CONNECTION_COUNT = 32_768
_MAX_SEED_HANDSHAKE_COUNT = 256
# The first message only identifies its sender, who may turn out to have another model or protocol.
MAX_FIRST_FRAME_SIZE_BYTES = 64 * 1024
# Long enough for a slow phone. The protocol gives up on a dial sooner, by its own measurements.
HANDSHAKE_TIMEOUT_S = 30.0
# At the handshake limit, a handshake older than this makes room, so that silent sockets cannot lock peers out.
_HANDSHAKE_EVICTION_AGE_S = 2.0
# At the connection limit, the oldest inbound connection makes room, at most once in each period.
_EVICTION_PERIOD_S = 1.0
_MIN_EVICTION_AGE_S = 10.0
# With fewer inbound connections, the application has taken the descriptors, and might take each freed one too.
_MIN_EVICTION_CANDIDATE_COUNT = 8
_ACCEPT_RETRY_PERIOD_S = 0.02
# An invalidated listener need not become readable, so it is also checked at this period.
_LISTENER_CHECK_PERIOD_S = 5.0
_REBIND_RETRY_PERIOD_S = 0.5
# How long `close` waits for queued frames to reach the kernel.
_DRAIN_TIMEOUT_S = 0.25
_DRAIN_POLL_PERIOD_S = 0.005

_logger = logging.getLogger(__name__)


class Transport:
    """Carries frames over mutual TLS. Used only on its event loop; no method but `close` blocks.

    `on_event` is called whenever `take_events` has something new to return. `relay_bytes_per_s` limits the sum
    of all relayed traffic; None is unlimited. A connection that would take `bytes_sent` above `max_bytes_sent`, or
    `bytes_received` above `max_bytes_received`, is cut.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        max_frame_size_bytes: int,
        on_event: Callable[[], None],
        max_first_frame_size_bytes: int = MAX_FIRST_FRAME_SIZE_BYTES,
        progress_period_s: float = 1.0,
        shaping: Shaping | None = None,
        documents: DocumentStore | None = None,
        handshake_timeout_s: float = HANDSHAKE_TIMEOUT_S,
        relay_bytes_per_s: float | None = None,
        max_bytes_sent: float | None = None,
        max_bytes_received: float = math.inf,
        is_seed: bool = False,
    ) -> None:
        if relay_bytes_per_s is not None and not 0 < relay_bytes_per_s < math.inf:
            raise InvalidInputError(f"relay_bytes_per_s must be a positive finite number, got {relay_bytes_per_s!r}")
        documents = documents or DocumentStore(credentials)
        self._link = Link(
            credentials.identity,
            max_first_frame_size_bytes,
            max_frame_size_bytes,
            progress_period_s,
            shaping or Shaping(),
            documents,
            on_event,
        )
        self._link.max_bytes_sent = math.inf if max_bytes_sent is None else max_bytes_sent
        self._link.max_bytes_received = max_bytes_received
        # While set, inbound connections are closed before their handshake, which would cost bytes.
        self.is_refusing = False
        self._client_context = credentials.client_context
        self._server_context = credentials.server_context
        self._handshake_timeout_s = handshake_timeout_s
        # In order of creation.
        self._connections: dict[int, TlsConnection] = {}
        self._is_seed = is_seed
        # The inbound ones of those that may still be in their handshake.
        self._handshakes: dict[int, TlsConnection] = {}
        self._punch_port = PunchPort(self._link.loop, self._link.delay_s)
        self._relays: dict[int, Relay] = {}
        self._relay_quota = None if relay_bytes_per_s is None else RateLimiter(relay_bytes_per_s)
        self._inbound_ids = itertools.count(-1, -1)
        self._evicted_at = -math.inf
        self._listener: Listener | None = None
        self._accept_timer: asyncio.TimerHandle | None = None

    @property
    def documents(self) -> DocumentStore:
        return self._link.documents

    @property
    def counters(self) -> dict[str, int]:
        """bytes_sent and bytes_received count TCP payload, TLS handshakes and record overhead included.

        relay_bytes_sent is the part of bytes_sent that is the payload of other peers' tunnels.
        """
        return self._link.counters

    def set_limits(self, max_frame_size_bytes: int, progress_period_s: float, relay_bytes_per_s: float) -> None:
        """Change those arguments of the constructor. The frame limit only grows, since frames may be in transit."""
        link = self._link
        link.max_frame_size_bytes = max(link.max_frame_size_bytes, max_frame_size_bytes)
        link.direct_budget.limit_bytes = link.tunnel_budget.limit_bytes = link.buffer_limit_bytes
        link.progress_period_s = progress_period_s
        self._relay_quota = self._relay_quota or RateLimiter(relay_bytes_per_s)
        self._relay_quota.set_rate(relay_bytes_per_s)

    def start_accepting(self, listener: Listener) -> None:
        """Accept connections on `listener`, which `close` will close."""
        self._listener = listener
        self._link.loop.add_reader(listener, self._accept_connection, listener)
        self._check_listener(listener)

    def take_events(self) -> list[NetworkEvent]:
        return self._link.take_events()

    def dial(
        self,
        connection_id: int,
        address: str,
        from_punch_port: bool = False,
        own_hosts: Container[str] = (),
        *,
        protocol_version: int | None = None,
    ) -> None:
        """Start connecting. `connection_id` must be positive and new. Frames may be sent at once.

        With `from_punch_port`, the remote end observes the punch port's NAT mapping. TCP allows one such connection
        to a destination, so while an earlier one is open the dial uses another port, as `local_address` shows.
        `protocol_version` replaces this release's version in both preambles.
        """
        if from_punch_port:
            self._release_punch_port([address])
        connection = self._add_connection(connection_id, is_client=True, protocol_version=protocol_version)
        if reason := self._describe_own_revocation():
            # Both ends would send the whole revocation list in every handshake.
            connection.abort(reason)
            return
        try:
            connection.dial(address, self._punch_port.reserve_port() if from_punch_port else 0, own_hosts)
        except OSError as error:
            connection.abort(failure=f"cannot bind the punch port: {error}")

    def punch(self, connection_id: int, token: int, addresses: Sequence[str], is_client: bool) -> None:
        """Connect to a peer that calls this at about the same time, with the same `token` and the other role.

        Only numeric `addresses` are used. A failed punch stays open until `close_connection` or the handshake timeout.
        """
        connection = self._add_connection(connection_id, is_client=is_client)
        self._release_punch_port(addresses)
        self._punch_port.start_punch(connection_id, token, addresses, is_client, connection.attach_punched_socket)

    def open_tunnel(self, connection_id: int, token: int, via_connection_id: int, is_client: bool) -> None:
        """Connect through the relay at the other end of the open direct connection `via_connection_id`."""
        carrier = self._connections.get(via_connection_id)
        self._add_connection(connection_id, is_client=is_client).attach_carrier(carrier, token)

    def relay(self, relay_id: int, token: int, first_connection_id: int, second_connection_id: int) -> None:
        """Forward `token` between two open direct connections. The only event for `relay_id` is `Disconnected`."""
        carriers = map(self._connections.get, (first_connection_id, second_connection_id))
        first, second = (carrier.open_channel(token) if carrier else None for carrier in carriers)
        if first is None or second is None or first is second:
            self._link.emit_event(Disconnected(relay_id, None))
            for channel in filter(None, (first, second)):
                channel.close()
            return
        self._relays[relay_id] = Relay(first, second, self._link, self._relay_quota, lambda: self._end_relay(relay_id))

    def send_frames(self, frames: Iterable[tuple[int, list[Buffer]]]) -> None:
        """Send (connection_id, parts) pairs. Frames for a connection that has ended are dropped."""
        used_connections = {}
        for connection_id, parts in frames:
            if connection := self._connections.get(connection_id):
                connection.send_frame(parts)
                used_connections[connection_id] = connection
        for connection in used_connections.values():
            connection.flush()

    def close_connection(self, connection_id: int) -> None:
        if connection := self._connections.get(connection_id):
            connection.close()
            if self._punch_port.has_punch(connection_id):
                connection.abort()
        elif relay := self._relays.pop(connection_id, None):
            relay.close()

    def set_blocked_peers(self, names: Container[str]) -> None:
        """Cut and refuse connections with the peers whose certificates have these names."""
        self._link.blocked_names = names
        for connection in list(self._connections.values()):
            if connection.remote_name is not None and connection.remote_name in names:
                connection.abort()

    def cut_revoked_connections(self) -> None:
        """Cut each connection of which either end is on the newest revocation list of `documents`."""
        for connection in list(self._connections.values()):
            connection.cut_if_revoked()

    async def close(self) -> None:
        """Release every socket, after a short wait for queued frames."""
        loop = self._link.loop
        if self._accept_timer:
            self._accept_timer.cancel()
        if self._listener:
            loop.remove_reader(self._listener)
            # A forked child, such as a data loader's worker, would otherwise keep the port open.
            with contextlib.suppress(OSError):
                self._listener.shutdown(socket.SHUT_RDWR)
            self._listener.close()
            self._listener = None
        for relay_id in list(self._relays):
            self.close_connection(relay_id)
        # Tunnels close before their carriers, which are older.
        connections = list(reversed(self._connections.values()))
        try:
            for connection in connections:
                connection.close()
            deadline = loop.time() + _DRAIN_TIMEOUT_S + self._link.delay_s
            while loop.time() < deadline and not all(connection.is_drained for connection in connections):
                await asyncio.sleep(_DRAIN_POLL_PERIOD_S)
        finally:
            for connection in connections:
                connection.abort()
            self._punch_port.close()
        # A cancelled dial cancels its attempts in the next iteration of the loop, and they close in the one after.
        for _ in range(2):
            await asyncio.sleep(0)

    def _describe_own_revocation(self) -> str | None:
        """Return why this peer starts no handshake: it is revoked, and other peers have the list."""
        documents = self._link.documents
        return None if documents.remaining_delivery_count > 0 else documents.describe_revocation(self._link.identity)

    def _release_punch_port(self, addresses: Sequence[str]) -> None:
        for connection in self._connections.values():
            connection.release_punch_port(addresses)

    def _end_relay(self, relay_id: int) -> None:
        if relay_id in self._relays:
            self.close_connection(relay_id)
            self._link.emit_event(Disconnected(relay_id, None))

    def _add_connection(
        self, connection_id: int, *, is_client: bool, protocol_version: int | None = None
    ) -> TlsConnection:
        context = self._client_context if is_client else self._server_context
        connection = TlsConnection(
            connection_id,
            self._link,
            context,
            self._handshake_timeout_s,
            self._remove_connection,
            is_client=is_client,
            protocol_version=protocol_version,
        )
        self._connections[connection_id] = connection
        return connection

    def _remove_connection(self, connection: TlsConnection) -> None:
        del self._connections[connection.connection_id]
        self._handshakes.pop(connection.connection_id, None)
        self._punch_port.end_punch(connection.connection_id)

    def _accept_connection(self, listener: Listener) -> None:
        if not self._make_room(listener):
            self._pause_accepting(listener)
            return
        try:
            tcp_socket, socket_address = listener.accept()
        except BlockingIOError:
            return
        except OSError as error:
            # The listener stays readable, so retrying at once would spin.
            _logger.debug("cannot accept a connection: %s", error)
            self._pause_accepting(listener)
            return
        if self.is_refusing or self._describe_own_revocation():
            tcp_socket.close()
            return
        try:
            configure_socket(tcp_socket)
        except OSError:
            tcp_socket.close()
            return
        connection = self._add_connection(next(self._inbound_ids), is_client=False)
        self._handshakes[connection.connection_id] = connection
        connection.attach_socket(tcp_socket, socket_address[0])

    def _make_room(self, listener: socket.socket) -> bool:
        """Return whether one more inbound connection is within the limits, evicting another one if needed."""
        self._handshakes = {key: each for key, each in self._handshakes.items() if each.remote_name is None}
        handshakes = list(self._handshakes.values())
        if (
            len(handshakes) < (_MAX_SEED_HANDSHAKE_COUNT if self._is_seed else MAX_INBOUND_HANDSHAKE_COUNT)
            and len(self._connections) < (MAX_SEED_CONNECTION_COUNT if self._is_seed else MAX_CONNECTION_COUNT)
            and can_accept_connection(listener, Headroom.INBOUND)
        ):
            return True
        if handshakes and self._link.loop.time() - handshakes[0].start_time > _HANDSHAKE_EVICTION_AGE_S:
            handshakes[0].abort()
            return True
        return not handshakes and not self.is_refusing and self._evict_oldest_connection()

    def _evict_oldest_connection(self) -> bool:
        """Return whether one was closed. Rendezvous connections are never idle, and would lock out new peers."""
        now = self._link.loop.time()
        if now < self._evicted_at + _EVICTION_PERIOD_S:
            return False
        inbound = [each for each in self._connections.values() if each.connection_id < 0]
        if len(inbound) < _MIN_EVICTION_CANDIDATE_COUNT or now < inbound[0].start_time + _MIN_EVICTION_AGE_S:
            return False
        self._evicted_at = now
        inbound[0].abort()
        return True

    def _check_listener(self, listener: Listener) -> None:
        if listener.rebind_if_invalid():
            self._pause_accepting(listener, _REBIND_RETRY_PERIOD_S)
        else:
            self._accept_timer = self._link.loop.call_later(_LISTENER_CHECK_PERIOD_S, self._check_listener, listener)

    def _pause_accepting(self, listener: Listener, duration_s: float = _ACCEPT_RETRY_PERIOD_S) -> None:
        if self._accept_timer:
            self._accept_timer.cancel()
        self._link.loop.remove_reader(listener)
        self._accept_timer = self._link.loop.call_later(duration_s, self.start_accepting, listener)
