"""Requests to running peers from a client that has credentials but does not join. A peer saves nothing about it."""

import asyncio
import concurrent.futures
import functools
import itertools
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from pushsum.base import tuning
from pushsum.base.documents import DocumentKind, parse_document
from pushsum.errors import InvalidInputError, PeerStateError, PeerUnavailableError, StorageError
from pushsum.fleet.signed_settings import SignedSettings, decode_settings
from pushsum.identity.credentials import Credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network.events import Disconnected, FrameProgressed, FrameReceived, NetworkEvent
from pushsum.network.transport import Transport
from pushsum.serialization import DecodeError
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import (
    EXPORT_SERIALIZER,
    MAX_SCALAR_MESSAGE_SIZE_BYTES,
    MESSAGE_SERIALIZER,
    BudgetNotice,
    BudgetQuery,
    DocumentDelivery,
    DocumentInventory,
    ExportRequest,
    Introduction,
    Message,
    Progress,
    Referrals,
)

T = TypeVar("T")
DEFAULT_REQUEST_TIMEOUT_S = 10.0


class BudgetedPeerError(PeerStateError):
    """The request was only for a peer without a budget, and has reached none. `addresses` may have one."""

    def __init__(self, message: str, addresses: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.addresses = addresses


class RequestClient:
    """Opens one connection for each request. `timeout_s` limits a peer's silence, not the duration of a download."""

    def __init__(self, credentials: Credentials, timeout_s: float, max_reply_size_bytes: int) -> None:
        # While set, a request that would cost a peer its budget raises BudgetedPeerError.
        self.needs_unbudgeted_peer = False
        self._timeout_s = timeout_s
        self._documents = DocumentStore(credentials)
        self._transport = Transport(
            credentials,
            documents=self._documents,
            max_frame_size_bytes=max_reply_size_bytes,
            max_first_frame_size_bytes=max_reply_size_bytes,
            on_event=self._dispatch_events,
            progress_period_s=tuning.MIN_TIMEOUT_S / 8,
        )
        self._conflicting_settings: SignedSettings | None = None
        self._connection_ids = itertools.count(1)
        self._events: dict[int, asyncio.Queue[NetworkEvent]] = {}

    def get_settings(self) -> SwarmSettings:
        """Return the newest settings of the credentials and of the peers that have replied."""
        return (self._conflicting_settings or self._documents.get_settings()).swarm

    async def fetch_reply(self, address: str, request: Message, reply_type: type[T]) -> T:
        """Return the first message of `reply_type`, or raise PeerUnavailableError with the cause.

        A dedicated seed relays `request` to a member. If it has none or that fails, PeerStateError is raised.
        """
        return await self._exchange_messages(lambda key: self._transport.dial(key, address), request, reply_type)

    async def close(self) -> None:
        await self._transport.close()

    async def _exchange_messages(self, connect: Callable[[int], None], request: Message, reply_type: type[T]) -> T:
        """Send `request` on the connection that `connect` opens with the given id."""
        connection_id = next(self._connection_ids)
        events = self._events[connection_id] = asyncio.Queue()
        connect(connection_id)
        if self.needs_unbudgeted_peer:
            self._send_message(connection_id, BudgetQuery())
        # A client needs no other kind of document.
        numbers = map(self._documents.get_number, (DocumentKind.REVOCATION_LIST, DocumentKind.SETTINGS))
        self._send_message(connection_id, DocumentInventory(tuple(numbers)))
        self._send_message(connection_id, request)
        serializer = EXPORT_SERIALIZER if isinstance(request, ExportRequest) else MESSAGE_SERIALIZER
        try:
            while not isinstance(event := await asyncio.wait_for(events.get(), self._timeout_s), Disconnected):
                if isinstance(event, FrameProgressed):
                    self._send_message(connection_id, Progress())
                elif isinstance(event, FrameReceived):
                    message = serializer.decode(event.frame)
                    if isinstance(message, reply_type):
                        return message
                    if isinstance(message, DocumentDelivery):
                        self._install_document(message)
                    elif isinstance(message, BudgetNotice):
                        raise BudgetedPeerError("it has a budget")
                    elif isinstance(message, Referrals) and self.needs_unbudgeted_peer:
                        addresses = [each.address for each in message.contacts if each.address]
                        raise BudgetedPeerError(
                            "it is a dedicated seed, and no unbudgeted peer is connected", addresses
                        )
                    elif isinstance(message, Referrals):
                        raise PeerStateError("it is a dedicated seed, which holds no data, and no peer is connected")
                    elif isinstance(message, Introduction):
                        open_tunnel = functools.partial(
                            self._transport.open_tunnel,
                            token=message.token,
                            via_connection_id=connection_id,
                            is_client=True,
                        )
                        try:
                            return await self._exchange_messages(open_tunnel, request, reply_type)
                        except PeerUnavailableError as error:
                            raise PeerStateError(f"the peer to which this seed relayed has failed: {error}") from None
        except TimeoutError:
            raise PeerUnavailableError(f"no answer within {self._timeout_s:g} s") from None
        except (DecodeError, InvalidInputError, StorageError) as error:
            raise PeerUnavailableError(str(error)) from None
        finally:
            del self._events[connection_id]
            self._transport.close_connection(connection_id)
        raise PeerUnavailableError(event.refusal or event.failure or "the connection failed")

    def _install_document(self, delivery: DocumentDelivery) -> None:
        try:
            self._documents.install_received(delivery.kind, bytes(delivery.data))
        except InvalidInputError:
            # A client does not mix, so settings that conflict with its own do not end its request.
            if delivery.kind is not DocumentKind.SETTINGS:
                raise
            self._documents.verify_document(document := parse_document(delivery.kind, bytes(delivery.data)))
            self._conflicting_settings = decode_settings(document)
        self._transport.cut_revoked_connections()
        if reason := self._documents.describe_credentials_error():
            raise PeerUnavailableError(reason)

    def _send_message(self, connection_id: int, message: Message) -> None:
        self._transport.send_frames([(connection_id, MESSAGE_SERIALIZER.encode(message))])

    def _dispatch_events(self) -> None:
        for event in self._transport.take_events():
            if event.connection_id in self._events:
                self._events[event.connection_id].put_nowait(event)


def run_requests(
    send_requests: Callable[[RequestClient], Awaitable[T]],
    credentials: Credentials,
    timeout_s: float,
    max_reply_size_bytes: int = MAX_SCALAR_MESSAGE_SIZE_BYTES,
) -> T:
    """Return the result of `send_requests(client)`, also if this thread runs an event loop, as in a notebook."""

    async def run_client() -> T:
        client = RequestClient(credentials, timeout_s, max_reply_size_bytes)
        try:
            return await send_requests(client)
        finally:
            await client.close()

    if not _has_running_loop():
        return asyncio.run(run_client())
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, run_client()).result()


def _has_running_loop() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True
