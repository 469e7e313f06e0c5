"""The bodies of the local API. Each format has its encoder and its decoder, one for each end of the connection."""

import dataclasses
import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES
from pushsum.codec.generations import MAX_GENERATION_FILE_SIZE_BYTES
from pushsum.errors import InvalidInputError
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.metrics.results import FleetMetrics, MetricsWindow, MetricValue
from pushsum.network.audit_reports import decode_report, encode_report
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import decode_setting_values
from pushsum.tensors.safetensors_io import decode_safetensors, encode_safetensors, get_max_encoded_size

T_co = TypeVar("T_co", covariant=True)
# An operation's arguments, by parameter name.
Arguments = dict[str, Any]

# Room for a checkpoint after the delta: four float64 copies of the model, such as optimizer state, and a fixed part.
_CHECKPOINT_BYTES_PER_PARAMETER = 32
_CHECKPOINT_FIXED_SIZE_BYTES = 64 * 2**20
_STATUS_FIELD_NAMES = frozenset(field.name for field in dataclasses.fields(Status))


@dataclass(frozen=True, slots=True)
class RequestFormat:
    """How the arguments that are too large for the query travel in the request body."""

    # Returns the parts of the body, and the values of `size_names`.
    encode: Callable[[Arguments], tuple[Sequence[Buffer], dict[str, int]]]
    # Takes the body, and those of `size_names` that the query has as keyword arguments.
    decode: Callable[..., Arguments]
    # Takes the model's parameter count, and returns bytes.
    get_max_size: Callable[[int], int]
    # The optional integer query parameters that delimit the parts of the body.
    size_names: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class ResultFormat(Generic[T_co]):
    """How a result travels in the response body. In every format, None is status 204 with no body."""

    encode: Callable[[Any], Sequence[Buffer]]
    decode: Callable[[Buffer], T_co]
    content_type: str = "application/octet-stream"


def build_estimate_metadata(estimate: Estimate) -> dict[str, str]:
    return _build_metadata(estimate, "round_index", "is_current", "generation")


def _build_metadata(result: object, *field_names: str) -> dict[str, str]:
    return {name: json.dumps(getattr(result, name)) for name in field_names}


def _decode_tensors(body: Buffer) -> tuple[Tensors, dict[str, Any]]:
    tensors, metadata = decode_safetensors(body)
    # Sorted by name, as `Peer` returns them.
    return dict(sorted(tensors.items())), {name: json.loads(text) for name, text in metadata.items()}


def _encode_estimate(estimate: Estimate) -> list[Buffer]:
    return encode_safetensors(estimate.tensors, build_estimate_metadata(estimate))


def _decode_estimate(body: Buffer) -> Estimate:
    tensors, fields = _decode_tensors(body)
    return Estimate(tensors, **fields)


def _encode_join_receipt(receipt: JoinReceipt) -> list[Buffer]:
    return encode_safetensors(receipt.adopted_tensors or {}, _build_metadata(receipt, "weight", "generation"))


def _decode_join_receipt(body: Buffer) -> JoinReceipt:
    tensors, fields = _decode_tensors(body)
    return JoinReceipt(fields["weight"], tensors or None, fields["generation"])


def _encode_update(arguments: Arguments) -> tuple[list[Buffer], dict[str, int]]:
    # In name order, the peer can use the request body as its flat vector.
    parts = encode_safetensors(dict(sorted(arguments["delta"].items())))
    if (checkpoint := arguments["checkpoint"]) is None:
        return parts, {}
    return [*parts, checkpoint], {"checkpoint_size_bytes": len(checkpoint)}


def _decode_update(body: Buffer, checkpoint_size_bytes: int | None = None) -> Arguments:
    delta_buffer, checkpoint = memoryview(body), None
    if checkpoint_size_bytes is not None:
        if not 0 <= checkpoint_size_bytes <= len(body):
            raise InvalidInputError(f"checkpoint_size_bytes must be 0 to {len(body)}, got {checkpoint_size_bytes}")
        delta_size = len(body) - checkpoint_size_bytes
        delta_buffer, checkpoint = delta_buffer[:delta_size], bytes(delta_buffer[delta_size:])
    return {"delta": decode_safetensors(delta_buffer)[0], "delta_buffer": delta_buffer, "checkpoint": checkpoint}


def _create_json_format(
    parse_fields: Callable[[dict[str, Any]], T_co], get_fields: Callable[[Any], dict[str, Any]] = dataclasses.asdict
) -> ResultFormat[T_co]:
    return ResultFormat(
        lambda result: [json.dumps(get_fields(result)).encode() + b"\n"],
        lambda body: parse_fields(json.loads(bytes(body))),
        "application/json",
    )


def _parse_status(fields: dict[str, Any]) -> Status:
    # During an upgrade, the peer's process runs another release, whose `Status` may have other fields.
    return Status(**{name: value for name, value in fields.items() if name in _STATUS_FIELD_NAMES})


def _parse_settings(fields: dict[str, Any]) -> SignedSettings:
    return SignedSettings(fields["version"], decode_setting_values(fields["swarm"]), fields["app"])


def _parse_fleet_metrics(fields: dict[str, Any]) -> FleetMetrics:
    windows = (
        MetricsWindow(**window | {"metrics": {name: MetricValue(**value) for name, value in window["metrics"].items()}})
        for window in fields["windows"]
    )
    return FleetMetrics(fields["swarm_round"], fields["round_period_s"], tuple(windows))


NO_BODY = RequestFormat(lambda _: ((), {}), lambda _: {}, lambda _: 0)
UPDATE_BODY = RequestFormat(
    _encode_update,
    _decode_update,
    lambda count: get_max_encoded_size(count) + _CHECKPOINT_FIXED_SIZE_BYTES + _CHECKPOINT_BYTES_PER_PARAMETER * count,
    ("checkpoint_size_bytes",),
)
DOCUMENT_BODY = RequestFormat(
    lambda arguments: ([arguments["data"]], {}), lambda body: {"data": bytes(body)}, lambda _: MAX_DOCUMENT_SIZE_BYTES
)
CHECKPOINT_BODY = RequestFormat(DOCUMENT_BODY.encode, DOCUMENT_BODY.decode, UPDATE_BODY.get_max_size)
# It contains a whole model, so decoding does not copy it.
GENERATION_BODY = RequestFormat(
    DOCUMENT_BODY.encode, lambda body: {"data": body}, lambda _: MAX_GENERATION_FILE_SIZE_BYTES
)

NO_RESULT: ResultFormat[None] = ResultFormat(lambda _: (), lambda _: None)
BYTES: ResultFormat[bytes] = ResultFormat(lambda data: [data], bytes)
ESTIMATE = ResultFormat(_encode_estimate, _decode_estimate)
JOIN_RECEIPT = ResultFormat(_encode_join_receipt, _decode_join_receipt)
LEDGER_REPORT = ResultFormat(encode_report, decode_report)
RECEIPT = _create_json_format(lambda fields: Receipt(**fields))
# Releases up to 0.5 refuse a receipt with an unknown field.
LEGACY_RECEIPT = _create_json_format(
    lambda fields: Receipt(**fields),
    lambda receipt: {name: value for name, value in dataclasses.asdict(receipt).items() if name != "is_scale_exact"},
)
RECEIPTS_BY_ID = _create_json_format(
    lambda fields: {update_id: Receipt(**each) for update_id, each in fields.items()},
    lambda receipts: {update_id: dataclasses.asdict(each) for update_id, each in receipts.items()},
)
STATUS = _create_json_format(_parse_status)
SETTINGS = _create_json_format(_parse_settings)
FLEET_METRICS = _create_json_format(_parse_fleet_metrics)
DOCUMENT_NUMBER = _create_json_format(lambda fields: int(fields["number"]), lambda number: {"number": number})
