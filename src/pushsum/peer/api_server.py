"""The local API: one route for each operation, and Prometheus metrics. docs/api.md specifies the requests."""

import contextlib
import json
from functools import partial
from http import HTTPStatus
from typing import Any

from pushsum.base.documents import DocumentKind
from pushsum.errors import InvalidInputError
from pushsum.peer.api_formats import LEGACY_RECEIPT, RECEIPT, RECEIPTS_BY_ID
from pushsum.peer.default_generation import resolve_generation
from pushsum.peer.driver import PeerDriver
from pushsum.peer.http_server import Request, Response, Route, Routes
from pushsum.peer.operations import (
    CLIENT_HEADER,
    LEGACY_CLIENT_VERSION,
    OPERATIONS,
    RECEIPT_HEADER,
    REQUIRED,
    SUBMIT_UPDATE,
    SUSPEND,
    Encoding,
    Operation,
    Parameter,
)
from pushsum.results import Estimate, Receipt

_JSON_TYPES: dict[Encoding, tuple[type, ...]] = {
    Encoding.BOOL: (bool,),
    Encoding.INT: (int,),
    Encoding.FLOAT: (float, int),
}


class ApiServer:
    """Translates requests into calls on one driver."""

    def __init__(self, driver: PeerDriver) -> None:
        self._driver = driver
        # Of the last estimate that a caller other than a `Client` has read. It is the default for their updates.
        self._read_generation: int | None = None
        self.metrics_routes: Routes = {"GET /metrics": Route(self._get_metrics)}
        self.routes: Routes = {**{each.route: self._create_route(each) for each in OPERATIONS}, **self.metrics_routes}

    def _create_route(self, operation: Operation[Any]) -> Route:
        query_names = [each.name for each in operation.parameters if each.encoding is not Encoding.BODY]
        return Route(
            partial(self._handle_request, operation),
            (*query_names, *operation.request_format.size_names),
            lambda: operation.request_format.get_max_size(self._driver.schema.size),
        )

    async def _handle_request(self, operation: Operation[Any], request: Request) -> Response:
        sizes = {
            name: _parse_literal(name, request.parameters[name], Encoding.INT)
            for name in operation.request_format.size_names
            if name in request.parameters
        }
        arguments = operation.request_format.decode(request.body, **sizes)
        for parameter in operation.parameters:
            if parameter.encoding is not Encoding.BODY:
                arguments[parameter.name] = await self._decode_argument(parameter, request)
        is_client = CLIENT_HEADER in request.headers
        with contextlib.ExitStack() as stack:
            if operation is SUBMIT_UPDATE:
                arguments["form_id"] = request.form_parameters["update_id"]
                if arguments["generation"] is None and not is_client:
                    arguments["generation"] = self._read_generation
                arguments["generation"] = stack.enter_context(resolve_generation(arguments["generation"]))
            result = await self._driver.execute_operation(operation, operation.convert_arguments(arguments))
        if isinstance(result, Estimate) and not is_client:
            self._read_generation = result.generation
        if operation is SUSPEND and is_client:
            # The process exits, so no later request can read them. A `Client` of an earlier release ignores the body.
            return Response(RECEIPTS_BY_ID.encode(self._driver.receipts_at_stop), RECEIPTS_BY_ID.content_type)
        if isinstance(result, Receipt) and request.headers.get(CLIENT_HEADER) == LEGACY_CLIENT_VERSION:
            return Response(LEGACY_RECEIPT.encode(result), LEGACY_RECEIPT.content_type)
        if result is None:
            return Response(status=HTTPStatus.NO_CONTENT)
        return Response(operation.result_format.encode(result), operation.result_format.content_type)

    async def _decode_argument(self, parameter: Parameter, request: Request) -> object:
        """Return the value of `parameter` in the query of `request`, or its default."""
        if (text := request.parameters.get(parameter.name)) is None:
            if parameter.default is REQUIRED:
                raise InvalidInputError(f"the query parameter {parameter.name} is required")
            return parameter.default
        if parameter.encoding is Encoding.RECEIPT and (header := request.headers.get(RECEIPT_HEADER)):
            try:
                return RECEIPT.decode(header)
            except (TypeError, ValueError, RecursionError) as error:
                raise InvalidInputError(f"the header {RECEIPT_HEADER.decode()} is not a receipt: {error}") from error
        if parameter.encoding in (Encoding.UPDATE_ID, Encoding.RECEIPT):
            return await self._resolve_update_id(text, request.form_parameters[parameter.name])
        return text if parameter.encoding is Encoding.TEXT else _parse_literal(parameter.name, text, parameter.encoding)

    async def _resolve_update_id(self, update_id: str, form_id: str) -> str:
        """Return `update_id`, unless only `form_id`, which has a space for each unescaped "+", is already saved.

        Version 0.1 saved it that way and form encoders mean it that way, and their retries must not apply twice.
        """
        get_receipt = self._driver.get_receipt
        if form_id != update_id and not await get_receipt(update_id) and await get_receipt(form_id):
            return form_id
        return update_id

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


def _parse_literal(name: str, text: str, encoding: Encoding) -> object:
    """Return the JSON literal `text` of the query parameter `name`, or raise unless it has the type of `encoding`."""
    try:
        value = json.loads(text)
    except (ValueError, RecursionError):
        value = None
    if type(value) not in (valid_types := _JSON_TYPES[encoding]):
        raise InvalidInputError(f"{name} must be a JSON {valid_types[0].__name__} literal, got {text!r:.100}")
    return value
