"""`Client`: the methods of `Peer`, against the local API of a `pushsum peer` process."""

import contextlib
import json
import os
import socket
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, Self, SupportsFloat
from urllib.parse import quote

import h11
import numpy as np

from pushsum import errors
from pushsum.arrays import Buffer, Tensors
from pushsum.errors import PeerUnavailableError
from pushsum.fleet.metrics_recorder import convert_metric
from pushsum.fleet.metrics_results import MAX_WINDOW_COUNT, FleetMetrics, check_window_count
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER, LedgerReport
from pushsum.peer.api_formats import decode_estimate, decode_join_receipt, parse_fleet_metrics
from pushsum.peer.config import check_path, check_step_weight, check_timeout, check_type, resolve_generation
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S, PeerInterface
from pushsum.peer.unix_socket import connect_unix_socket
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.safetensors_io import encode_safetensors
from pushsum.tensors.schema import convert_to_arrays

# Socket timeouts overflow beyond this; it stands for an infinite `timeout_s`.
_MAX_SOCKET_TIMEOUT_S = 1e9
_HEAD_READ_SIZE_BYTES = 4096
_ERROR_TYPES = {name: value for name, value in vars(errors).items() if isinstance(value, type)}


class Client(PeerInterface):
    """Calls the peer that listens on `socket_path`. Thread-safe.

    Each call opens its own connection, so a client outlives any number of restarts of its peer. If the peer is silent
    for `response_timeout_s` beyond a call's own `timeout_s`, the call raises `PeerUnavailableError`.
    """

    def __init__(self, socket_path: str | os.PathLike[str], *, response_timeout_s: float = 30.0) -> None:
        check_path("socket_path", socket_path)
        check_timeout("response_timeout_s", response_timeout_s)
        self.socket_path = Path(socket_path).absolute()
        self._response_timeout_s = float(response_timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Do nothing: a client holds no connection between calls, and the peer keeps running."""

    def get_estimate(self) -> Estimate:
        return decode_estimate(self._fetch_body("GET /v1/estimate"))

    def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base: Estimate | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
    ) -> Receipt:
        check_type("update_id", update_id, str)
        check_type("as_step", as_step, bool)
        check_step_weight(step_weight, as_step)
        parameters = {"update_id": update_id, "as_step": json.dumps(as_step)}
        # In name order, the peer can use the request body as its flat vector.
        parts = encode_safetensors(dict(sorted(convert_to_arrays(delta).items())))
        if base is not None:
            check_type("base", base, Estimate)
            parameters["base_round_index"] = str(base.round_index)
        if (generation := resolve_generation(generation, base)) is not None:
            parameters["generation"] = str(generation)
        if step_weight is not None:
            parameters["step_weight"] = json.dumps(float(step_weight))
        if checkpoint is not None:
            check_type("checkpoint", checkpoint, bytes)
            parameters["checkpoint_size_bytes"] = str(len(checkpoint))
            parts.append(checkpoint)
        return Receipt(**_parse_json(self._fetch_body("POST /v1/updates", parameters, parts)))

    def get_receipt(self, update_id: str) -> Receipt | None:
        check_type("update_id", update_id, str)
        body = self._fetch_body("GET /v1/receipt", {"update_id": update_id})
        return Receipt(**_parse_json(body)) if body else None

    def get_join_receipt(self) -> JoinReceipt:
        return decode_join_receipt(self._fetch_body("GET /v1/join-receipt"))

    def get_checkpoint(self) -> bytes | None:
        status, body = self._send_request("GET /v1/checkpoint", {}, (), None)
        return None if status == HTTPStatus.NO_CONTENT else bytes(body)

    def wait_for_estimate(
        self, *, mixed_after: Receipt | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Estimate:
        parameters = {}
        if mixed_after is not None:
            check_type("mixed_after", mixed_after, Receipt)
            parameters["mixed_after"] = mixed_after.update_id
        return decode_estimate(self._fetch_body("GET /v1/current-estimate", parameters, timeout_s=timeout_s))

    def fetch_partner_estimate(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Estimate:
        return decode_estimate(self._fetch_body("GET /v1/partner-estimate", timeout_s=timeout_s))

    def get_status(self) -> Status:
        return Status(**_parse_json(self._fetch_body("GET /v1/status")))

    def record_metric(self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1) -> None:
        metric = convert_metric(name, value, example_count)
        parameters = {"name": name, "value": json.dumps(metric.mean), "example_count": json.dumps(metric.example_count)}
        self._fetch_body("POST /v1/metrics", parameters)

    def get_fleet_metrics(self, window_count: int = MAX_WINDOW_COUNT) -> FleetMetrics:
        check_window_count(window_count)
        return parse_fleet_metrics(
            _parse_json(self._fetch_body("GET /v1/fleet-metrics", {"window_count": str(window_count)}))
        )

    def get_ledger_report(self) -> LedgerReport:
        return LEDGER_REPORT_SERIALIZER.decode(self._fetch_body("GET /v1/ledger-report"))

    def get_settings(self) -> SignedSettings:
        content = _parse_json(self._fetch_body("GET /v1/settings"))
        return SignedSettings(content["version"], SwarmSettings(**content["swarm"]), content["app"])

    def install_revocation_list(self, data: bytes) -> None:
        check_type("data", data, bytes)
        self._fetch_body("PUT /v1/revocation-list", parts=[data])

    def install_settings(self, data: bytes) -> int:
        return self._install_document("PUT /v1/settings", data)

    def install_generation(self, data: bytes, *, allow_schema_change: bool = False) -> int:
        check_type("allow_schema_change", allow_schema_change, bool)
        return self._install_document(
            "PUT /v1/generation", data, {"allow_schema_change": json.dumps(allow_schema_change)}
        )

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        self._fetch_body("POST /v1/suspend", timeout_s=timeout_s)

    def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self._fetch_body("POST /v1/leave", timeout_s=timeout_s)

    def _install_document(self, route: str, data: bytes, parameters: Mapping[str, str] | None = None) -> int:
        check_type("data", data, bytes)
        return int(_parse_json(self._fetch_body(route, parameters, [data]))["number"])

    def _fetch_body(
        self,
        route: str,
        parameters: Mapping[str, str] | None = None,
        parts: Sequence[Buffer] = (),
        timeout_s: float | None = None,
    ) -> memoryview:
        return self._send_request(route, parameters or {}, parts, timeout_s)[1]

    def _send_request(
        self, route: str, parameters: Mapping[str, str], parts: Sequence[Buffer], timeout_s: float | None
    ) -> tuple[int, memoryview]:
        """Return the status and body of a successful response, or raise the exception that the peer reports."""
        socket_timeout_s = self._response_timeout_s
        if timeout_s is not None:
            check_timeout("timeout_s", timeout_s)
            parameters = {**parameters, "timeout_s": json.dumps(float(timeout_s))}
            socket_timeout_s += float(timeout_s)
        method, path = route.split()
        query = "&".join(
            f"{name}={quote(value, safe='', errors='surrogatepass')}" for name, value in parameters.items()
        )
        request = h11.Request(
            method=method,
            target=f"{path}?{query}",
            headers=[("Host", "localhost"), ("Content-Length", str(sum(map(len, parts))))],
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
        content = _parse_json(body)
        raise _ERROR_TYPES.get(content["error_type"], errors.PushsumError)(content["message"])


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


def _parse_json(body: memoryview) -> Any:
    return json.loads(bytes(body))
