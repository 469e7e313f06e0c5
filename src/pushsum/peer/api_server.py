"""The local API: each route is one method of the driver. docs/api.md specifies the requests."""

import dataclasses
import json
from http import HTTPStatus
from typing import Any

from pushsum.errors import InvalidInputError
from pushsum.fleet.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind
from pushsum.fleet.generations import MAX_GENERATION_FILE_SIZE_BYTES
from pushsum.fleet.metrics_results import MAX_WINDOW_COUNT
from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER
from pushsum.peer.api_formats import encode_estimate, encode_join_receipt
from pushsum.peer.driver import PeerDriver
from pushsum.peer.http_server import Request, Response, Route, Routes, create_json_response
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S
from pushsum.results import Estimate
from pushsum.tensors.safetensors_io import decode_safetensors, get_max_encoded_size

_NO_CONTENT = Response(status=HTTPStatus.NO_CONTENT)
# Room for a checkpoint after the delta: four float64 copies of the model, such as optimizer state, and a fixed part.
_CHECKPOINT_BYTES_PER_PARAMETER = 32
_CHECKPOINT_FIXED_SIZE_BYTES = 64 * 2**20
_UPDATE_PARAMETER_NAMES = (
    "update_id",
    "base_round_index",
    "generation",
    "as_step",
    "step_weight",
    "checkpoint_size_bytes",
)


class ApiServer:
    """Translates requests into calls on one driver."""

    def __init__(self, driver: PeerDriver) -> None:
        self._driver = driver
        self.metrics_routes: Routes = {"GET /metrics": Route(self._get_metrics)}
        self.routes: Routes = {
            "GET /v1/status": Route(self._get_status),
            "GET /v1/estimate": Route(self._get_estimate),
            "GET /v1/current-estimate": Route(self._wait_for_estimate, ("mixed_after", "timeout_s")),
            "GET /v1/partner-estimate": Route(self._fetch_partner_estimate, ("timeout_s",)),
            "POST /v1/updates": Route(self._submit_update, _UPDATE_PARAMETER_NAMES, self._get_max_update_size),
            "GET /v1/receipt": Route(self._get_receipt, ("update_id",)),
            "GET /v1/join-receipt": Route(self._get_join_receipt),
            "GET /v1/checkpoint": Route(self._get_checkpoint),
            "POST /v1/metrics": Route(self._record_metric, ("name", "value", "example_count")),
            "GET /v1/fleet-metrics": Route(self._get_fleet_metrics, ("window_count",)),
            "GET /v1/ledger-report": Route(self._get_ledger_report),
            "PUT /v1/revocation-list": Route(self._install_revocation_list, (), MAX_DOCUMENT_SIZE_BYTES),
            "GET /v1/settings": Route(self._get_settings),
            "PUT /v1/settings": Route(self._install_settings, (), MAX_DOCUMENT_SIZE_BYTES),
            "PUT /v1/generation": Route(
                self._install_generation, ("allow_schema_change",), MAX_GENERATION_FILE_SIZE_BYTES
            ),
            "POST /v1/suspend": Route(self._suspend_peer, ("timeout_s",)),
            "POST /v1/leave": Route(self._leave_swarm, ("timeout_s",)),
            **self.metrics_routes,
        }

    def _get_max_update_size(self) -> int:
        size = self._driver.schema.size
        return get_max_encoded_size(size) + _CHECKPOINT_FIXED_SIZE_BYTES + _CHECKPOINT_BYTES_PER_PARAMETER * size

    async def _get_metrics(self, _request: Request) -> Response:
        # Imported on demand: prometheus_client takes 3 MB, and few peers are ever scraped.
        from pushsum.peer.metrics import CONTENT_TYPE, format_fleet_metrics, format_metrics

        gauges = {
            "certificate_expiry_timestamp_s": self._driver.identity.expires_at.timestamp(),
            "revocation_list_number": self._driver.documents.get_number(DocumentKind.REVOCATION_LIST),
        }
        fleet_text = format_fleet_metrics(await self._driver.get_fleet_metrics(1))
        text = format_metrics(await self._driver.get_status(), gauges) + fleet_text
        return Response([text.encode()], CONTENT_TYPE)

    async def _record_metric(self, request: Request) -> Response:
        value, count = (_parse_parameter(request, name, float, int) for name in ("value", "example_count"))
        await self._driver.record_metric(request.parameters.get("name", ""), value, 1 if count is None else count)
        return _NO_CONTENT

    async def _get_fleet_metrics(self, request: Request) -> Response:
        window_count = _parse_parameter(request, "window_count", int)
        metrics = await self._driver.get_fleet_metrics(MAX_WINDOW_COUNT if window_count is None else window_count)
        return create_json_response(dataclasses.asdict(metrics))

    async def _get_status(self, _request: Request) -> Response:
        return create_json_response(dataclasses.asdict(await self._driver.get_status()))

    async def _get_estimate(self, _request: Request) -> Response:
        return Response(encode_estimate(await self._driver.get_estimate()))

    async def _wait_for_estimate(self, request: Request) -> Response:
        receipt = None
        if "mixed_after" in request.parameters:
            update_id = await self._resolve_update_id(request, "mixed_after")
            receipt = await self._driver.get_receipt(update_id)
            if receipt is None:
                raise InvalidInputError(f"mixed_after names update_id {update_id!r}, which this peer has not saved")
        estimate = await self._driver.wait_for_estimate(mixed_after=receipt, timeout_s=_parse_timeout(request))
        return Response(encode_estimate(estimate))

    async def _fetch_partner_estimate(self, request: Request) -> Response:
        return Response(encode_estimate(await self._driver.fetch_partner_estimate(_parse_timeout(request))))

    async def _submit_update(self, request: Request) -> Response:
        body, checkpoint = memoryview(request.body), None
        if (checkpoint_size := _parse_parameter(request, "checkpoint_size_bytes", int)) is not None:
            if not 0 <= checkpoint_size <= len(body):
                raise InvalidInputError(f"checkpoint_size_bytes must be 0 to {len(body)}, got {checkpoint_size}")
            delta_size = len(body) - checkpoint_size
            body, checkpoint = body[:delta_size], bytes(body[delta_size:])
        base_round_index = _parse_parameter(request, "base_round_index", int)
        receipt = await self._driver.submit_update(
            decode_safetensors(body)[0],
            update_id=await self._resolve_update_id(request),
            # Only the age of a base matters, so its tensors are not sent.
            base=None if base_round_index is None else Estimate({}, base_round_index, is_current=True),
            as_step=bool(_parse_parameter(request, "as_step", bool)),
            checkpoint=checkpoint,
            generation=_parse_parameter(request, "generation", int),
            delta_buffer=body,
            step_weight=_parse_parameter(request, "step_weight", float, int),
        )
        return create_json_response(dataclasses.asdict(receipt))

    async def _get_receipt(self, request: Request) -> Response:
        receipt = await self._driver.get_receipt(await self._resolve_update_id(request))
        return _NO_CONTENT if receipt is None else create_json_response(dataclasses.asdict(receipt))

    async def _get_join_receipt(self, _request: Request) -> Response:
        return Response(encode_join_receipt(await self._driver.get_join_receipt()))

    async def _get_checkpoint(self, _request: Request) -> Response:
        checkpoint = await self._driver.get_checkpoint()
        return _NO_CONTENT if checkpoint is None else Response([checkpoint])

    async def _get_ledger_report(self, _request: Request) -> Response:
        return Response(LEDGER_REPORT_SERIALIZER.encode(await self._driver.get_ledger_report()))

    async def _install_revocation_list(self, request: Request) -> Response:
        await self._driver.install_document(DocumentKind.REVOCATION_LIST, bytes(request.body))
        return _NO_CONTENT

    async def _get_settings(self, _request: Request) -> Response:
        return create_json_response(dataclasses.asdict(await self._driver.get_settings()))

    async def _install_settings(self, request: Request) -> Response:
        number = await self._driver.install_document(DocumentKind.SETTINGS, bytes(request.body))
        return create_json_response({"number": number})

    async def _install_generation(self, request: Request) -> Response:
        is_allowed = bool(_parse_parameter(request, "allow_schema_change", bool))
        number = await self._driver.install_generation(request.body, allow_schema_change=is_allowed)
        return create_json_response({"number": number})

    async def _suspend_peer(self, request: Request) -> Response:
        await self._driver.suspend(_parse_timeout(request, DEFAULT_SUSPEND_TIMEOUT_S))
        return _NO_CONTENT

    async def _leave_swarm(self, request: Request) -> Response:
        await self._driver.leave(_parse_timeout(request))
        return _NO_CONTENT

    async def _resolve_update_id(self, request: Request, name: str = "update_id") -> str:
        """Return the update id in the query parameter `name`.

        An unescaped "+" is a plus sign, unless the update is already saved with a space there. Version 0.1 saved it
        that way and form encoders mean it that way, and their retries must not apply twice.
        """
        if name not in request.parameters:
            raise InvalidInputError(f"the query parameter {name} is required")
        update_id, form_id = request.parameters[name], request.form_parameters[name]
        get_receipt = self._driver.get_receipt
        if form_id != update_id and not await get_receipt(update_id) and await get_receipt(form_id):
            return form_id
        return update_id


def _parse_timeout(request: Request, default_s: float = DEFAULT_TIMEOUT_S) -> float:
    timeout_s: float | None = _parse_parameter(request, "timeout_s", float, int)
    return default_s if timeout_s is None else timeout_s


def _parse_parameter(request: Request, name: str, *valid_types: type) -> Any:
    """Return a query parameter written as a JSON literal, or None if it is absent."""
    if (text := request.parameters.get(name)) is None:
        return None
    try:
        value = json.loads(text)
    except (ValueError, RecursionError):
        value = None
    if type(value) not in valid_types:
        raise InvalidInputError(f"{name} must be a JSON {valid_types[0].__name__} literal, got {text!r:.100}")
    return value
