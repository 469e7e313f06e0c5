"""Spreads signed documents from peer to peer, on every connection, so also between peers that cannot mix.

    holder <- DocumentInventory -- receiver     on a new connection, and in reply to the holder's inventory
    holder -- DocumentDelivery --> receiver     each document with a higher number, or else with an unlisted digest
    holder <- DocumentInventory -- receiver     to all partners, once the document is installed

The core neither verifies nor stores a document. The driver takes each delivery, and reports those that it installs.
"""

from collections.abc import Iterable
from dataclasses import replace

from pushsum.base.documents import DocumentKind, SignedDocument, compute_name_serial_number
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.overlay.connections import Connections
from pushsum.wire.messages import DocumentDelivery, DocumentInventory

# Room for the kinds of later releases.
_MAX_KIND_COUNT = 16
_EMPTY_INVENTORY = DocumentInventory((0,) * len(DocumentKind))


class DocumentGossip:
    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        # Newest first.
        self._installed: list[SignedDocument] = []
        self._inventory = _EMPTY_INVENTORY
        # By connection id, the last inventory.
        self._remote_inventories: dict[int, DocumentInventory] = {}
        self._unverified: list[tuple[int, DocumentDelivery]] = []

    def take_unverified(self) -> list[tuple[int, DocumentDelivery]]:
        """Return the deliveries since the last call, each with its connection id."""
        deliveries, self._unverified = self._unverified, []
        return deliveries

    def record_installed(self, documents: Iterable[SignedDocument]) -> list[SignedDocument]:
        """Return those of the verified `documents` that are new, and announce them to all partners."""
        installed = [each for each in documents if each.number]
        known_keys = set(map(_get_key, self._installed))
        if new_documents := [each for each in installed if _get_key(each) not in known_keys]:
            self._installed = installed
            self._inventory = DocumentInventory(tuple(map(self._get_number, DocumentKind)), False, self._list_digests())
            for connection in self._connections.list_all():
                self._send_inventory(connection, needs_reply=self._has_other_documents(connection))
        return new_documents

    def is_name_revoked(self, device_name: str) -> bool:
        serial_number = compute_name_serial_number(device_name)
        return any(serial_number in each.serial_numbers for each in self._installed)

    def handle_connected(self, connection: Connection) -> None:
        """Send the inventory on the new `connection`, unless it is empty."""
        if self._installed and not connection.is_probe:
            self._send_inventory(connection, needs_reply=False)

    def start_round(self) -> None:
        """Forget closed connections, and repeat the inventory to partners that differ, in case a message was lost."""
        self._remote_inventories = {
            key: each for key, each in self._remote_inventories.items() if self._connections.get(key)
        }
        for connection in filter(self._has_other_documents, self._connections.list_all()):
            self._send_inventory(connection, needs_reply=True)

    def handle_inventory(self, connection: Connection, inventory: DocumentInventory) -> None:
        """Deliver the documents that `inventory` lacks. At most one of each kind is in transit on `connection`."""
        if len(inventory.numbers) > _MAX_KIND_COUNT:
            raise ProtocolError(f"an inventory has at most {_MAX_KIND_COUNT} numbers, got {len(inventory.numbers)}")
        self._remote_inventories[connection.connection_id] = inventory
        for kind, number in zip(DocumentKind, inventory.numbers, strict=False):
            if (document := self._find_missing_document(kind, inventory)) is None:
                self._connections.complete_request(connection, kind.label)
                continue
            if kind is DocumentKind.GENERATION and number == document.number:
                # Each end reads the other's inventory before any share, and the delivery then reports the conflict.
                connection.has_generation_conflict = True
                connection.can_mix &= connection.remote is None
            if kind.label not in connection.requests:
                self._connections.send_request(connection, DocumentDelivery(kind, document.data), kind.label)
        if inventory.needs_reply or (any(inventory.numbers) and not self._installed):
            self._send_inventory(connection, needs_reply=False)

    def handle_delivery(self, connection: Connection, delivery: DocumentDelivery) -> None:
        """Queue `delivery` for the driver, or raise ProtocolError if it is too large."""
        if len(delivery.data) > (max_size_bytes := delivery.kind.max_size_bytes):
            raise ProtocolError(f"a document has at most {max_size_bytes} bytes, got {len(delivery.data)}")
        self._unverified.append((connection.connection_id, delivery))

    def _get_number(self, kind: DocumentKind) -> int:
        return max((each.number for each in self._installed if each.kind is kind), default=0)

    def _list_digests(self) -> tuple[int, ...]:
        return tuple(each.digest for each in self._installed)

    def _find_missing_document(self, kind: DocumentKind, inventory: DocumentInventory) -> SignedDocument | None:
        """Return a document of `kind` that the sender of `inventory` lacks. If its number is higher, return None."""
        number, own_number = inventory.numbers[kind], self._get_number(kind)
        if number > own_number:
            return None
        documents = (each for each in self._installed if each.kind is kind)
        return next((each for each in documents if number < own_number or each.digest not in inventory.digests), None)

    def _has_other_documents(self, connection: Connection) -> bool:
        inventory = self._remote_inventories.get(connection.connection_id, _EMPTY_INVENTORY)
        return inventory != self._inventory and any(
            number != self._get_number(kind) or self._find_missing_document(kind, inventory)
            for kind, number in zip(DocumentKind, inventory.numbers, strict=False)
        )

    def _send_inventory(self, connection: Connection, *, needs_reply: bool) -> None:
        inventory = replace(self._inventory, needs_reply=True) if needs_reply else self._inventory
        self._connections.send(connection, inventory, resets_idle_time=False)


def _get_key(document: SignedDocument) -> tuple[DocumentKind, int, int]:
    return document.kind, document.number, document.digest
