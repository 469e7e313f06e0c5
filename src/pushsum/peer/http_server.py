"""A small HTTP/1.1 server on h11 and non-blocking sockets: one request per connection, with every size bounded."""

import asyncio
import contextlib
import functools
import json
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from urllib.parse import parse_qsl

import h11

from pushsum import errors
from pushsum.base.arrays import Buffer, allocate_array
from pushsum.base.descriptors import Headroom, can_accept_connection
from pushsum.peer.byte_semaphore import ByteSemaphore

# Further connections wait in the kernel's backlog.
MAX_CONNECTION_COUNT = 128
MAX_HEAD_SIZE_BYTES = 64 * 2**10
# How long a client may stall while it sends a request, and how long it has to read each part of a response.
IO_TIMEOUT_S = 60.0
_READ_SIZE_BYTES = 256 * 2**10
# A body of up to this size never waits for larger ones.
_SMALL_BODY_SIZE_BYTES = 128 * 2**10
_HALF_CLOSED_POLL_PERIOD_S = 0.25
# How long responses in progress, such as the one to `leave`, may take once the server stops.
_DRAIN_TIMEOUT_S = 1.0
_ACCEPT_RETRY_PERIOD_S = 0.1
# The first match applies.
_ERROR_STATUSES = (
    (errors.UpdateConflictError | errors.StaleUpdateError | errors.PeerStateError, HTTPStatus.CONFLICT),
    (errors.InvalidInputError, HTTPStatus.BAD_REQUEST),
    (errors.PeerUnavailableError, HTTPStatus.SERVICE_UNAVAILABLE),
    (errors.PeerTimeoutError, HTTPStatus.GATEWAY_TIMEOUT),
    (errors.PushsumError, HTTPStatus.INTERNAL_SERVER_ERROR),
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Request:
    parameters: dict[str, str]
    # The same query decoded as an HTML form, in which "+" stands for a space.
    form_parameters: dict[str, str]
    body: Buffer
    # By lowercase name.
    headers: dict[bytes, bytes]


@dataclass(frozen=True, slots=True)
class Response:
    parts: Sequence[Buffer] = ()
    content_type: str = "application/octet-stream"
    status: int = HTTPStatus.OK


@dataclass(frozen=True, slots=True)
class Route:
    handle_request: Callable[[Request], Awaitable[Response]]
    parameter_names: tuple[str, ...] = ()
    # A function, if the limit depends on the model, which a generation can change.
    max_body_size_bytes: int | Callable[[], int] = 0

    def get_max_body_size(self) -> int:
        return self.max_body_size_bytes() if callable(self.max_body_size_bytes) else self.max_body_size_bytes


# Keyed by method and path, as in "GET /metrics".
Routes = Mapping[str, Route]


def create_json_response(value: object, status: int = HTTPStatus.OK) -> Response:
    return Response([json.dumps(value).encode() + b"\n"], "application/json", status)


@contextlib.asynccontextmanager
async def serve_http(listener: socket.socket, routes: Routes) -> AsyncIterator[None]:
    """Serve `routes` on a non-blocking `listener` in the background while the context is open."""
    tasks: set[asyncio.Task[None]] = set()
    accept_task = asyncio.create_task(_accept_connections(listener, routes, tasks))
    try:
        yield
    finally:
        # A queued callback of `sock_accept` would set the result of its cancelled future.
        asyncio.get_running_loop().remove_reader(listener)
        accept_task.cancel()
        try:
            await asyncio.wait([accept_task, *tasks], timeout=_DRAIN_TIMEOUT_S)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def _accept_connections(listener: socket.socket, routes: Routes, tasks: set[asyncio.Task[None]]) -> None:
    # All large request bodies with the same limit together take at most that limit, plus half of it for chunked ones.
    get_body_semaphore = functools.cache(ByteSemaphore)
    headroom = Headroom.LOCAL_API if listener.family == socket.AF_UNIX else Headroom.INBOUND
    while True:
        while len(tasks) >= MAX_CONNECTION_COUNT:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        while tasks and not can_accept_connection(listener, headroom):
            await asyncio.wait(tasks, timeout=_ACCEPT_RETRY_PERIOD_S, return_when=asyncio.FIRST_COMPLETED)
        try:
            client_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
        except OSError as error:
            # Usually out of descriptors. The listener stays readable, so an immediate retry would spin.
            logger.debug("cannot accept an HTTP connection: %s", error)
            await asyncio.sleep(_ACCEPT_RETRY_PERIOD_S)
            continue
        task = asyncio.create_task(_HttpConnection(client_socket, routes, get_body_semaphore).serve_request())
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        # `sock_accept` does not yield while connections are queued, which would starve the peer.
        await asyncio.sleep(0)


class _HttpConnection:
    def __init__(
        self, client_socket: socket.socket, routes: Routes, get_body_semaphore: Callable[[int], ByteSemaphore]
    ) -> None:
        self._socket = client_socket
        self._routes = routes
        self._get_body_semaphore = get_body_semaphore
        self._method = ""
        self._has_read_request = False
        self._loop = asyncio.get_running_loop()
        self._protocol = h11.Connection(h11.SERVER, max_incomplete_event_size=MAX_HEAD_SIZE_BYTES)

    async def serve_request(self) -> None:
        # A client that disconnects or stalls gets no response, and retries.
        with self._socket, contextlib.suppress(OSError):
            try:
                response = await self._handle_request()
            except h11.RemoteProtocolError as error:
                response = _create_error_response(errors.InvalidInputError(str(error)), error.error_status_hint)
            await self._send_response(response)
            if not self._has_read_request and self._protocol.their_state in (h11.SEND_BODY, h11.ERROR):
                # Closing now would fail the client's next write, and many clients then never read the response.
                self._socket.shutdown(socket.SHUT_WR)
                async with asyncio.timeout(IO_TIMEOUT_S):
                    await self._discard_input()

    async def _handle_request(self) -> Response:
        async with contextlib.AsyncExitStack() as resources:
            route, request = await self._read_request(resources)
            self._has_read_request = True
            # A request that changes the peer runs to its end even if nobody reads the response.
            if self._method in ("GET", "HEAD") and (task := asyncio.current_task()):
                watcher = asyncio.create_task(self._cancel_when_abandoned(task))
                # The watcher must stop reading before the socket closes and its descriptor is reused.
                resources.push_async_callback(asyncio.wait, [watcher])
                resources.callback(watcher.cancel)
            return await _call_route(route, request)

    async def _cancel_when_abandoned(self, task: asyncio.Task[object]) -> None:
        with contextlib.suppress(OSError):
            await self._discard_input()
            # A client that has only shut down its output still reads. An empty write fails once it has closed.
            while True:
                self._socket.send(b"")
                await asyncio.sleep(_HALF_CLOSED_POLL_PERIOD_S)
        task.cancel()

    async def _discard_input(self) -> None:
        while await self._loop.sock_recv(self._socket, _READ_SIZE_BYTES):
            # `sock_recv` does not yield while data is available.
            await asyncio.sleep(0)

    async def _read_request(self, resources: contextlib.AsyncExitStack) -> tuple[Route, Request]:
        """Return the request. A large body holds its bytes of the semaphore until `resources` is closed."""
        head = await self._read_event()
        if not isinstance(head, h11.Request):
            raise ConnectionAbortedError
        path, _, query = head.target.decode().partition("?")
        self._method = head.method.decode()
        route_key = f"{'GET' if self._method == 'HEAD' else self._method} {path}"
        if (route := self._routes.get(route_key)) is None:
            message = f"unknown request {route_key!r:.100}; valid requests are {', '.join(self._routes)}"
            raise h11.RemoteProtocolError(message, HTTPStatus.NOT_FOUND)
        parameters = _parse_query(query.replace("+", "%2B"), route.parameter_names)
        headers = dict(head.headers)
        is_chunked = b"transfer-encoding" in headers
        max_size_bytes = route.get_max_body_size() if is_chunked else int(headers.get(b"content-length", 0))
        _check_body_size(max_size_bytes, route)
        if self._protocol.they_are_waiting_for_100_continue:
            await self._send_event(h11.InformationalResponse(status_code=HTTPStatus.CONTINUE, headers=[]))
        body = await self._read_body(resources, route, max_size_bytes, is_chunked)
        return route, Request(parameters, _parse_query(query, route.parameter_names), body, headers)

    async def _read_body(
        self, resources: contextlib.AsyncExitStack, route: Route, max_size_bytes: int, is_chunked: bool
    ) -> Buffer:
        body, reserved_bytes = bytearray(), _SMALL_BODY_SIZE_BYTES
        chunk_semaphore = self._get_body_semaphore(max_size_bytes // 2) if is_chunked else None
        while isinstance(event := await self._read_event(), h11.Data):
            size_bytes = len(body) + len(event.data)
            _check_body_size(size_bytes, route)
            # A body of unknown size reserves only what has arrived, so that a stalled one does not block the others.
            while size_bytes > reserved_bytes and chunk_semaphore and chunk_semaphore.can_reserve(_READ_SIZE_BYTES):
                await resources.enter_async_context(chunk_semaphore.reserve_bytes(_READ_SIZE_BYTES))
                reserved_bytes += _READ_SIZE_BYTES
            if size_bytes > reserved_bytes:
                # The whole size at once: partial reservations could all wait for each other.
                semaphore = self._get_body_semaphore(route.get_max_body_size())
                _check_body_size(max_size_bytes, route)
                await resources.enter_async_context(semaphore.reserve_bytes(max_size_bytes))
                reserved_bytes = route.get_max_body_size()
                if not is_chunked:
                    return await self._read_remaining_body(body + event.data, max_size_bytes)
            body += event.data
        return body

    async def _read_remaining_body(self, prefix: Buffer, size_bytes: int) -> Buffer:
        """Return the whole body. The rest of it bypasses h11, which would copy it three times."""
        body, offset = allocate_array(size_bytes, "u1").data, len(prefix)
        body[:offset] = prefix
        while offset < size_bytes:
            async with asyncio.timeout(IO_TIMEOUT_S):
                byte_count = await self._loop.sock_recv_into(self._socket, body[offset:])
            if not byte_count:
                raise h11.RemoteProtocolError(f"the request body ended after {offset} of {size_bytes} bytes")
            offset += byte_count
        return body

    async def _read_event(self) -> object:
        while (event := self._protocol.next_event()) is h11.NEED_DATA:
            async with asyncio.timeout(IO_TIMEOUT_S):
                self._protocol.receive_data(await self._loop.sock_recv(self._socket, _READ_SIZE_BYTES))
        return event

    async def _send_response(self, response: Response) -> None:
        headers = [("Connection", "close")]
        if response.status != HTTPStatus.NO_CONTENT:
            headers += [("Content-Type", response.content_type), ("Content-Length", str(sum(map(len, response.parts))))]
        reason = HTTPStatus(response.status).phrase
        await self._send_event(h11.Response(status_code=response.status, headers=headers, reason=reason))
        for part in () if self._method == "HEAD" else response.parts:
            await self._send_event(h11.Data(part))  # type: ignore[arg-type]

    async def _send_event(self, event: h11.Event) -> None:
        for data in self._protocol.send_with_data_passthrough(event) or ():
            async with asyncio.timeout(IO_TIMEOUT_S):
                await self._loop.sock_sendall(self._socket, data)


def _check_body_size(size_bytes: int, route: Route) -> None:
    if size_bytes > route.get_max_body_size():
        message = f"a request body of {size_bytes} bytes exceeds the limit of {route.get_max_body_size()}"
        raise h11.RemoteProtocolError(message, HTTPStatus.REQUEST_ENTITY_TOO_LARGE)


def _parse_query(query: str, valid_names: tuple[str, ...]) -> dict[str, str]:
    try:
        # With surrogatepass, every Python string survives the round trip.
        pairs = parse_qsl(query, keep_blank_values=True, errors="surrogatepass")
    except ValueError as error:
        raise h11.RemoteProtocolError(f"the query is not percent-encoded UTF-8: {error}") from error
    parameters = dict(pairs)
    if len(parameters) < len(pairs) or not parameters.keys() <= set(valid_names):
        names = [name for name, _ in pairs]
        raise h11.RemoteProtocolError(f"expected each of {list(valid_names)} at most once, got {names!r:.200}")
    return parameters


async def _call_route(route: Route, request: Request) -> Response:
    try:
        return await route.handle_request(request)
    except errors.PushsumError as error:
        return _create_error_response(error, next(code for types, code in _ERROR_STATUSES if isinstance(error, types)))
    except Exception as error:
        logger.exception("an HTTP request failed")
        unavailable = errors.PeerUnavailableError(f"the request failed inside the peer: {error!r}")
        return _create_error_response(unavailable, HTTPStatus.INTERNAL_SERVER_ERROR)


def _create_error_response(error: errors.PushsumError, status: int) -> Response:
    return create_json_response({"error_type": type(error).__name__, "message": str(error)}, status)
