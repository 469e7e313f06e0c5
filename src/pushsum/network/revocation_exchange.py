"""Exchanges revocation lists with peers of another protocol version, so that a revocation holds in a split fleet.

    dialer -- preamble of the remote version, DocumentInventory --> acceptor
    dialer <- DocumentInventory, on connecting -------------------- acceptor    unless it has no document
    dialer <- DocumentDelivery, DocumentInventory ----------------- acceptor    a list that the dialer lacks, if any
    dialer -- DocumentDelivery, DocumentInventory ----------------> acceptor    any lists that the acceptor lacks

The acceptor takes the dialer for a client, which sends no Hello, so a released peer needs no change.
"""

import asyncio
import dataclasses
import functools
import itertools
import typing

from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.network.events import Disconnected, FrameReceived, NetworkEvent, RevocationListReceived, VersionRefused
from pushsum.network.transport import Transport
from pushsum.serialization import DecodeError, Serializer
from pushsum.wire.messages import MAX_HEADER_SIZE_BYTES, DocumentDelivery, DocumentInventory, UnknownMessage
from pushsum.wire.versions import get_inventory_tag

# Above every id that the core assigns.
_FIRST_CONNECTION_ID = 2**62
_MAX_EXCHANGE_COUNT = 4
# Enough for the largest list at 8 kB/s.
_TIMEOUT_S = 180.0


@dataclasses.dataclass(slots=True)
class _Exchange:
    address: str
    serializer: Serializer[object]
    timer: asyncio.TimerHandle
    # None until the first inventory has arrived.
    pending_reply_count: int | None = None


class RevocationExchange:
    """Starts an exchange after each dial that another version refuses. Used only on the transport's event loop."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._documents = transport.documents
        self._connection_ids = itertools.count(_FIRST_CONNECTION_ID)
        self._exchanges: dict[int, _Exchange] = {}
        # By protocol version, the address that has refused a dial last.
        self._addresses: dict[int, str] = {}
        self._announced_lists = self._list_revocation_lists()

    def take_events(self) -> list[NetworkEvent]:
        """Return the transport's events, with those of exchanges replaced by the lists that they have delivered."""
        events: list[NetworkEvent] = []
        for event in self._transport.take_events():
            if event.connection_id < _FIRST_CONNECTION_ID:
                events.append(event)
                if isinstance(event, VersionRefused) and event.dialed_address is not None:
                    self._addresses[event.error.remote_version] = event.dialed_address
                    if all(each.address != event.dialed_address for each in self._exchanges.values()):
                        self._start_exchange(event.dialed_address, event.error.remote_version)
            elif isinstance(event, Disconnected):
                self._end_exchange(event.connection_id)
            elif isinstance(event, FrameReceived) and event.connection_id in self._exchanges:
                events += self._handle_frame(event.connection_id, event.frame)
        return events

    def announce_new_lists(self) -> None:
        """If the revocation lists have changed, start an exchange with one peer of each other version."""
        if (lists := self._list_revocation_lists()) != self._announced_lists:
            self._announced_lists = lists
            for version, address in self._addresses.items():
                self._start_exchange(address, version)

    def close(self) -> None:
        for connection_id in list(self._exchanges):
            self._end_exchange(connection_id)

    def _list_revocation_lists(self) -> list[SignedDocument]:
        documents = self._documents.list_documents()
        return [each for each in documents if each.kind is DocumentKind.REVOCATION_LIST and each.number]

    def _start_exchange(self, address: str, version: int) -> None:
        if (tag := get_inventory_tag(version)) is None or len(self._exchanges) >= _MAX_EXCHANGE_COUNT:
            return
        connection_id = next(self._connection_ids)
        timer = asyncio.get_running_loop().call_later(_TIMEOUT_S, self._end_exchange, connection_id)
        self._exchanges[connection_id] = _Exchange(address, _create_serializer(tag), timer)
        self._transport.dial(connection_id, address, protocol_version=version)
        self._send_lists(connection_id, [])

    def _end_exchange(self, connection_id: int) -> None:
        if exchange := self._exchanges.pop(connection_id, None):
            exchange.timer.cancel()
            self._transport.close_connection(connection_id)

    def _send_lists(self, connection_id: int, lists: list[SignedDocument]) -> None:
        """Send `lists`, and then an inventory whose reply shows that the acceptor has handled them."""
        numbers = (self._documents.get_number(DocumentKind.REVOCATION_LIST),)
        inventory = DocumentInventory(numbers, True, tuple(each.digest for each in self._list_revocation_lists()))
        messages = [*(DocumentDelivery(each.kind, each.data) for each in lists), inventory]
        serializer = self._exchanges[connection_id].serializer
        self._transport.send_frames((connection_id, serializer.encode(each)) for each in messages)

    def _handle_frame(self, connection_id: int, frame: memoryview) -> list[NetworkEvent]:
        try:
            message = self._exchanges[connection_id].serializer.decode(frame)
        except DecodeError:
            self._end_exchange(connection_id)
            return []
        if isinstance(message, DocumentDelivery) and message.kind is DocumentKind.REVOCATION_LIST:
            return [RevocationListReceived(connection_id, bytes(message.data))]
        if isinstance(message, DocumentInventory):
            self._handle_inventory(connection_id, message)
        return []

    def _handle_inventory(self, connection_id: int, inventory: DocumentInventory) -> None:
        exchange = self._exchanges[connection_id]
        if exchange.pending_reply_count is not None:
            exchange.pending_reply_count -= 1
        else:
            # An empty inventory is sent only as a reply.
            exchange.pending_reply_count = int(any(inventory.numbers))
            if lists := [each for each in self._list_revocation_lists() if each.digest not in inventory.digests]:
                self._send_lists(connection_id, lists)
                exchange.pending_reply_count += 1
        if not exchange.pending_reply_count:
            self._end_exchange(connection_id)


@functools.cache
def _create_serializer(inventory_tag: int) -> Serializer[object]:
    """Return a serializer of the two messages, which decodes any other one as a message without fields."""
    ignored_types = (dataclasses.make_dataclass(f"Ignored{tag}", []) for tag in range(inventory_tag))
    union = typing.Union[(*ignored_types, DocumentInventory, DocumentDelivery)]  # type: ignore[valid-type]
    return Serializer(union, MAX_HEADER_SIZE_BYTES, unknown_member=UnknownMessage())
