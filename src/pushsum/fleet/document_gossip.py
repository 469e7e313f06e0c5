"""Spreads signed documents from peer to peer, on every connection, so also between peers that cannot mix.

    holder <- DocumentInventory -- receiver     on a new connection, and in reply to the holder's inventory
    holder -- DocumentDelivery --> receiver     each document whose number is higher than the receiver's
    holder <- DocumentInventory -- receiver     to all partners, once the document is installed

The core neither verifies nor stores a document. The driver takes each delivery, and reports those that it installs.
"""

from collections.abc import Iterable

from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind, SignedDocument
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.overlay.connections import Connections
from pushsum.wire.messages import DocumentDelivery, DocumentInventory

# Room for the kinds of later releases.
_MAX_KIND_COUNT = 16
_NO_NUMBERS = (0,) * len(DocumentKind)


class DocumentGossip:
    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        self._installed: dict[DocumentKind, SignedDocument] = {}
        # By connection id, the numbers in the last inventory.
        self._remote_numbers: dict[int, tuple[int, ...]] = {}
        self._unverified: list[tuple[int, DocumentDelivery]] = []

    def take_unverified(self) -> list[tuple[int, DocumentDelivery]]:
        """Return the deliveries since the last call, each with its connection id."""
        deliveries, self._unverified = self._unverified, []
        return deliveries

    def record_installed(self, documents: Iterable[SignedDocument]) -> list[SignedDocument]:
        """Return those of the verified `documents` that are new, and announce them to all partners."""
        if new_documents := [each for each in documents if each.number > self._get_number(each.kind)]:
            self._installed |= {each.kind: each for each in new_documents}
            for connection in self._connections:
                self._send_inventory(connection, needs_reply=self._has_other_numbers(connection))
        return new_documents

    def handle_connected(self, connection: Connection) -> None:
        """Send the inventory on the new `connection`, unless it is empty."""
        if self._installed and not connection.is_probe:
            self._send_inventory(connection, needs_reply=False)

    def start_round(self) -> None:
        """Forget closed connections, and repeat the inventory to partners that differ, in case a message was lost."""
        self._remote_numbers = {key: each for key, each in self._remote_numbers.items() if self._connections.get(key)}
        for connection in filter(self._has_other_numbers, self._connections):
            self._send_inventory(connection, needs_reply=True)

    def handle_inventory(self, connection: Connection, inventory: DocumentInventory) -> None:
        """Deliver the documents that `inventory` lacks. At most one of each kind is in transit on `connection`."""
        if len(inventory.numbers) > _MAX_KIND_COUNT:
            raise ProtocolError(f"an inventory has at most {_MAX_KIND_COUNT} numbers, got {len(inventory.numbers)}")
        self._remote_numbers[connection.connection_id] = inventory.numbers
        for kind, number in zip(DocumentKind, inventory.numbers, strict=False):
            if (document := self._installed.get(kind)) is None or number >= document.number:
                self._connections.complete_request(connection, kind.label)
            elif kind.label not in connection.requests:
                self._connections.send_request(connection, DocumentDelivery(kind, document.data), kind.label)
        if inventory.needs_reply or (any(inventory.numbers) and not self._installed):
            self._send_inventory(connection, needs_reply=False)

    def handle_delivery(self, connection: Connection, delivery: DocumentDelivery) -> None:
        """Queue `delivery` for the driver, or raise ProtocolError if it is too large."""
        if len(delivery.data) > MAX_DOCUMENT_SIZE_BYTES:
            raise ProtocolError(f"a document has at most {MAX_DOCUMENT_SIZE_BYTES} bytes, got {len(delivery.data)}")
        self._unverified.append((connection.connection_id, delivery))

    def _get_number(self, kind: DocumentKind) -> int:
        return self._installed[kind].number if kind in self._installed else 0

    def _has_other_numbers(self, connection: Connection) -> bool:
        numbers = self._remote_numbers.get(connection.connection_id, _NO_NUMBERS)
        return any(number != self._get_number(kind) for kind, number in zip(DocumentKind, numbers, strict=False))

    def _send_inventory(self, connection: Connection, *, needs_reply: bool) -> None:
        inventory = DocumentInventory(tuple(map(self._get_number, DocumentKind)), needs_reply)
        self._connections.send(connection, inventory, resets_idle_time=False)
