"""Sends the messages between the contributors and the collector of flows, which may be the same peer."""

from collections import deque
from collections.abc import Hashable

from pushsum.overlay.connections import Connection, Connections
from pushsum.wire.messages.recovery import FlowMessage


class FlowSender:
    """A `connection` of None stands for this peer itself."""

    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        # The messages for this peer itself, which the caller must handle.
        self.loopback: deque[FlowMessage] = deque()

    def send_message(self, connection: Connection | None, message: FlowMessage, request_key: Hashable = None) -> None:
        """Send `message`, as a request if it has a `request_key`. Drop it if `connection` has closed."""
        if connection is None:
            self.loopback.append(message)
        elif self.is_open(connection) and request_key is None:
            self._connections.send(connection, message)
        elif self.is_open(connection):
            self._connections.send_request(connection, message, request_key)

    def is_open(self, connection: Connection | None) -> bool:
        return connection is None or self._connections.get(connection.connection_id) is connection
