"""All connections of one peer: dialing, accepting within limits, and closing."""

import asyncio
import contextlib
import itertools
import logging
import socket
from collections.abc import Callable, Container, Iterable

from pushsum.arrays import Buffer
from pushsum.descriptors import Headroom, can_accept_connection
from pushsum.identity.credentials import Credentials
from pushsum.identity.revocation_gossip import RevocationGossip
from pushsum.network.addresses import configure_socket
from pushsum.network.connection import Connection
from pushsum.network.events import NetworkEvent
from pushsum.network.link import Link
from pushsum.network.shaping import Shaping

# Above either limit, or near the process's descriptor limit, new inbound connections wait in the kernel's backlog.
MAX_CONNECTION_COUNT = 768
MAX_INBOUND_HANDSHAKE_COUNT = 32
# The first message only identifies its sender, who may turn out to have another model or protocol.
MAX_FIRST_FRAME_SIZE_BYTES = 64 * 1024
# Long enough for a slow phone. The protocol gives up on a dial sooner, by its own measurements.
HANDSHAKE_TIMEOUT_S = 30.0
# At the handshake limit, a handshake older than this makes room, so that silent sockets cannot lock peers out.
_HANDSHAKE_EVICTION_AGE_S = 2.0
_ACCEPT_RETRY_PERIOD_S = 0.02
# How long `close` waits for queued frames to reach the kernel.
_DRAIN_TIMEOUT_S = 0.25
_DRAIN_POLL_PERIOD_S = 0.005

_logger = logging.getLogger(__name__)


class Transport:
    """Carries frames over mutual TLS. Used only on its event loop; no method but `close` blocks.

    `on_event` is called whenever `take_events` has something new to return.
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
        revocations: RevocationGossip | None = None,
        handshake_timeout_s: float = HANDSHAKE_TIMEOUT_S,
    ) -> None:
        revocations = revocations or RevocationGossip(credentials)
        revocations.on_change = self._apply_revocation_list
        self._link = Link(
            credentials.identity,
            max_first_frame_size_bytes,
            max_frame_size_bytes,
            progress_period_s,
            shaping or Shaping(),
            revocations,
            on_event,
        )
        self._client_context = credentials.client_context
        self._server_context = credentials.server_context
        self._handshake_timeout_s = handshake_timeout_s
        # In order of creation.
        self._connections: dict[int, Connection] = {}
        self._inbound_ids = itertools.count(-1, -1)
        self._listener: socket.socket | None = None
        self._accept_timer: asyncio.TimerHandle | None = None

    @property
    def counters(self) -> dict[str, int]:
        """bytes_sent and bytes_received count TCP payload, TLS handshakes and record overhead included."""
        return self._link.counters

    def start_accepting(self, listener: socket.socket) -> None:
        """Accept connections on `listener`, which `close` will close."""
        self._listener = listener
        self._link.loop.add_reader(listener, self._accept_connection, listener)

    def take_events(self) -> list[NetworkEvent]:
        return self._link.take_events()

    def dial(self, connection_id: int, address: str) -> None:
        """Start connecting. `connection_id` must be positive and new. Frames may be sent at once."""
        self._add_connection(connection_id).dial(address)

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

    def set_blocked_peers(self, names: Container[str]) -> None:
        """Cut and refuse connections with the peers whose certificates have these names."""
        self._link.blocked_names = names
        for connection in list(self._connections.values()):
            if connection.remote_name is not None and connection.remote_name in names:
                connection.abort()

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
        connections = list(self._connections.values())
        try:
            for connection in connections:
                connection.close()
            deadline = loop.time() + _DRAIN_TIMEOUT_S + self._link.delay_s
            while loop.time() < deadline and not all(connection.is_drained for connection in connections):
                await asyncio.sleep(_DRAIN_POLL_PERIOD_S)
        finally:
            for connection in connections:
                connection.abort()
        # A cancelled dial cancels its attempts in the next iteration of the loop, and they close in the one after.
        for _ in range(2):
            await asyncio.sleep(0)

    def _apply_revocation_list(self) -> None:
        for connection in list(self._connections.values()):
            connection.apply_revocation_list()

    def _add_connection(self, connection_id: int) -> Connection:
        context = self._server_context if connection_id < 0 else self._client_context
        connection = Connection(connection_id, self._link, context, self._handshake_timeout_s, self._remove_connection)
        self._connections[connection_id] = connection
        return connection

    def _remove_connection(self, connection: Connection) -> None:
        del self._connections[connection.connection_id]

    def _accept_connection(self, listener: socket.socket) -> None:
        if not self._make_room(listener):
            self._pause_accepting(listener)
            return
        try:
            tcp_socket, socket_address = listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError as error:
            # The listener stays readable, so retrying at once would spin.
            _logger.debug("cannot accept a connection: %s", error)
            self._pause_accepting(listener)
            return
        try:
            configure_socket(tcp_socket)
        except OSError:
            tcp_socket.close()
            return
        self._add_connection(next(self._inbound_ids)).attach_socket(tcp_socket, socket_address[0])

    def _make_room(self, listener: socket.socket) -> bool:
        """Return whether one more inbound connection is within the limits, evicting a stalled handshake if needed."""
        handshakes = [
            connection
            for connection in self._connections.values()
            if connection.connection_id < 0 and connection.remote_name is None
        ]
        if (
            len(handshakes) < MAX_INBOUND_HANDSHAKE_COUNT
            and len(self._connections) < MAX_CONNECTION_COUNT
            and can_accept_connection(listener, Headroom.INBOUND)
        ):
            return True
        if handshakes and self._link.loop.time() - handshakes[0].start_time > _HANDSHAKE_EVICTION_AGE_S:
            handshakes[0].abort()
            return True
        return False

    def _pause_accepting(self, listener: socket.socket) -> None:
        self._link.loop.remove_reader(listener)
        self._accept_timer = self._link.loop.call_later(_ACCEPT_RETRY_PERIOD_S, self.start_accepting, listener)
