"""`Client`: the methods of `Peer`, against the local API of a `pushsum peer` process."""

import contextlib
import json
import os
import secrets
import socket
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, SupportsFloat, TypeVar, cast
from urllib.parse import quote

import h11
import numpy as np

from pushsum import errors
from pushsum.base.arrays import Buffer
from pushsum.errors import InvalidInputError, PeerUnavailableError
from pushsum.metrics.recorder import convert_metric
from pushsum.metrics.results import MetricValue
from pushsum.peer.api_formats import LEGACY_RECEIPT, RECEIPTS_BY_ID, Arguments
from pushsum.peer.config import check_path, check_timeout
from pushsum.peer.front_end import FrontEnd
from pushsum.peer.operations import CLIENT_HEADER, CLIENT_VERSION, RECEIPT_HEADER, SUSPEND, Encoding, Operation
from pushsum.peer.unix_socket import connect_unix_socket
from pushsum.results import Receipt

T = TypeVar("T")
# Socket timeouts overflow beyond this; it stands for an infinite `timeout_s`.
_MAX_SOCKET_TIMEOUT_S = 1e9
_HEAD_READ_SIZE_BYTES = 4096
_MAX_UNCONFIRMED_METRIC_COUNT = 1024
_ERROR_TYPES = {name: value for name, value in vars(errors).items() if isinstance(value, type)}


class Client(FrontEnd):
    """Calls the peer that listens on `socket_path`. Thread-safe.

    Each call opens its own connection, so a client outlives any number of restarts of its peer. If the peer is silent
    for `response_timeout_s` beyond a call's own `timeout_s`, the call raises `PeerUnavailableError`.
    """

    def __init__(self, socket_path: str | os.PathLike[str], *, response_timeout_s: float = 30.0) -> None:
        check_path("socket_path", socket_path)
        check_timeout("response_timeout_s", response_timeout_s)
        self.socket_path = Path(socket_path).absolute()
        self._response_timeout_s = float(response_timeout_s)
        # By generated id, the name and the value of each `record_metric` call that got no response, oldest first.
        self._unconfirmed_metrics: dict[str, tuple[str, MetricValue]] = {}
        # By update id, the last few receipts when this client's `suspend` stopped the peer. A trainer reads them.
        self.receipts_at_stop: Mapping[str, Receipt] = {}

    def record_metric(
        self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1, *, metric_id: str | None = None
    ) -> None:
        # After PeerUnavailableError, the next equal call reuses the generated id, so the two calls count once.
        if metric_id is not None:
            super().record_metric(name, value, example_count, metric_id=metric_id)
            return
        metric = convert_metric(name, value, example_count)
        metric_id = self._take_unconfirmed_id(name, metric) or secrets.token_hex(16)
        try:
            super().record_metric(name, metric.mean, metric.example_count, metric_id=metric_id)
        except PeerUnavailableError:
            self._unconfirmed_metrics[metric_id] = name, metric
            for expired_id in list(self._unconfirmed_metrics)[:-_MAX_UNCONFIRMED_METRIC_COUNT]:
                self._unconfirmed_metrics.pop(expired_id, None)
            raise
        except InvalidInputError as error:
            # A peer of release 0.3 has no such parameter.
            if "metric_id" not in str(error):
                raise
            super().record_metric(name, metric.mean, metric.example_count)

    def announce_step_weight(self, step_weight: float) -> None:
        try:
            super().announce_step_weight(step_weight)
        except InvalidInputError as error:
            # A peer of release 0.5 refuses a withdrawal, and lets the announcement expire.
            if not str(error).endswith("got 0.0"):
                raise

    def close(self) -> None:
        """Do nothing: a client holds no connection between calls, and the peer keeps running."""

    def _take_unconfirmed_id(self, name: str, metric: MetricValue) -> str | None:
        for metric_id, call in self._unconfirmed_metrics.copy().items():
            # Another thread may have taken it. A lock could deadlock a signal handler.
            if call == (name, metric) and self._unconfirmed_metrics.pop(metric_id, None) is not None:
                return metric_id
        return None

    def _execute_operation(self, operation: Operation[T], arguments: Arguments) -> T:
        parts, sizes = operation.request_format.encode(arguments)
        parameters = {name: str(size) for name, size in sizes.items()}
        headers = [(CLIENT_HEADER, CLIENT_VERSION)]
        for parameter in operation.parameters:
            if parameter.encoding is not Encoding.BODY and (value := arguments[parameter.name]) is not None:
                parameters[parameter.name] = _encode_argument(value, parameter.encoding)
                if parameter.encoding is Encoding.RECEIPT:
                    headers.append((RECEIPT_HEADER, b"".join(LEGACY_RECEIPT.encode(value)).strip()))
        socket_timeout_s = self._response_timeout_s + arguments.get("timeout_s", 0.0)
        status, body = self._send_request(operation.route, parameters, parts, socket_timeout_s, headers)
        if operation is SUSPEND:
            # A peer of an earlier release sends none.
            self.receipts_at_stop = RECEIPTS_BY_ID.decode(body) if body else {}
        return cast(T, None) if status == HTTPStatus.NO_CONTENT else operation.result_format.decode(body)

    def _send_request(
        self,
        route: str,
        parameters: Mapping[str, str],
        parts: Sequence[Buffer],
        socket_timeout_s: float,
        headers: Sequence[tuple[bytes, bytes]] = (),
    ) -> tuple[int, memoryview]:
        """Return the status and body of a successful response, or raise the exception that the peer reports."""
        method, path = route.split()
        query = "&".join(
            f"{name}={quote(value, safe='', errors='surrogatepass')}" for name, value in parameters.items()
        )
        request = h11.Request(
            method=method,
            target=f"{path}?{query}",
            headers=[(b"Host", b"localhost"), (b"Content-Length", b"%d" % sum(map(len, parts))), *headers],
        )
        try:
            with connect_unix_socket(self.socket_path, min(socket_timeout_s, _MAX_SOCKET_TIMEOUT_S)) as connection:
                status, body = _exchange_request(connection, request, parts)
        except (OSError, h11.RemoteProtocolError) as error:
            reason = str(error)
            if os.path.isdir(self.socket_path):
                reason = f"it is a directory; `pushsum peer` listens on {self.socket_path}.sock by default"
            raise PeerUnavailableError(f"no response from a peer at {self.socket_path}: {reason}") from error
        if status < HTTPStatus.BAD_REQUEST:
            return status, body
        content = json.loads(bytes(body))
        raise _ERROR_TYPES.get(content["error_type"], errors.PushsumError)(content["message"])


def _encode_argument(value: Any, encoding: Encoding) -> str:
    if encoding is Encoding.RECEIPT:
        return cast(str, value.update_id)
    return value if isinstance(value, str) else json.dumps(value)


def _exchange_request(
    connection: socket.socket, request: h11.Request, parts: Sequence[Buffer]
) -> tuple[int, memoryview]:
    protocol = h11.Connection(h11.CLIENT)
    # A peer that is stopping may close without reading the body, and the response still says why.
    with contextlib.suppress(ConnectionError):
        for part in (protocol.send(request), *parts):
            connection.sendall(part)
    while not isinstance(response := protocol.next_event(), h11.Response):
        if not (data := connection.recv(_HEAD_READ_SIZE_BYTES)):
            raise ConnectionResetError("the peer closed the connection")
        protocol.receive_data(data)
    # The body bypasses h11, which would copy it three times. np.empty leaves its pages untouched until they are filled.
    body = np.empty(int(dict(response.headers).get(b"content-length", 0)), np.uint8).data
    received_data = protocol.trailing_data[0][: len(body)]
    offset = len(received_data)
    body[:offset] = received_data
    while offset < len(body):
        if not (byte_count := connection.recv_into(body[offset:])):
            raise ConnectionResetError("the peer closed the connection during its response")
        offset += byte_count
    return response.status_code, body
