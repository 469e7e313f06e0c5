"""The table of a peer's operations: each one's route, parameters, checks and body formats.

`Peer` and `Client` convert a call's arguments with its `Operation`. `Peer` passes them to the `PeerDriver` coroutine
that the operation names. `Client` encodes them as a request, which `ApiServer` decodes, converts in the same way, and
passes to the same coroutine. The driver therefore checks only what depends on the peer's state.
"""

import enum
import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from numbers import Real
from typing import Any, Generic, TypeVar

from pushsum.errors import InvalidInputError
from pushsum.metrics.recorder import convert_metric
from pushsum.metrics.results import MAX_WINDOW_COUNT, check_window_count
from pushsum.peer import api_formats as formats
from pushsum.peer.api_formats import Arguments, RequestFormat, ResultFormat
from pushsum.peer.config import check_step_weight, check_timeout, check_type
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S, DEFAULT_WAIT_TIMEOUT_S, DefaultTimeout
from pushsum.results import Receipt
from pushsum.tensors.schema import convert_to_arrays
from pushsum.wire.messages.metrics import MAX_NAME_LENGTH, is_valid_name

T_co = TypeVar("T_co", covariant=True)
# The `default` of a parameter that has none.
REQUIRED = object()
# Holds a `Receipt` as JSON. Unlike a query parameter, it is ignored by a peer of an earlier release.
RECEIPT_HEADER = b"pushsum-receipt"
# Marks the requests of a `Client`, which tracks the generation of its own reads.
CLIENT_HEADER = b"pushsum-client"
# The values of `CLIENT_HEADER` from this release, and from those up to 0.5.
CLIENT_VERSION, LEGACY_CLIENT_VERSION = b"2", b"1"
# The log would read it back as one character.
_SURROGATE_PAIR_PATTERN = re.compile(r"[\ud800-\udbff][\udc00-\udfff]")


class Encoding(enum.Enum):
    """How an argument travels in a request. All but `BODY` are in the query."""

    # JSON literals.
    BOOL = enum.auto()
    INT = enum.auto()
    FLOAT = enum.auto()
    TEXT = enum.auto()
    # Text in which an unescaped "+" may stand for a space.
    UPDATE_ID = enum.auto()
    # A `Receipt`, whose `update_id` is in the query. Without `RECEIPT_HEADER`, the driver gets that string.
    RECEIPT = enum.auto()
    # Encoded by the operation's `request_format`.
    BODY = enum.auto()


@dataclass(frozen=True, slots=True)
class Parameter:
    """One argument of an operation. `name` is its name in the query and in the driver's coroutine."""

    name: str
    encoding: Encoding
    # None if the operation's `convert` checks the value.
    value_type: type | None = None
    # The value in a request that omits the parameter. An argument may be None only if this is.
    default: object = REQUIRED


@dataclass(frozen=True, slots=True)
class Operation(Generic[T_co]):
    """One method of `PeerInterface`. `name` is also that of the `PeerDriver` coroutine that executes it."""

    name: str
    # The HTTP method and path.
    route: str
    result_format: ResultFormat[T_co]
    parameters: tuple[Parameter, ...] = ()
    # Checks ranges and combinations, and returns the arguments that it replaces with a normalized value.
    convert: Callable[[Arguments], Arguments] = lambda _: {}
    request_format: RequestFormat = formats.NO_BODY

    def check_types(self, arguments: Arguments) -> None:
        """Raise InvalidInputError unless a Python caller's `arguments` have the types that decoding a request gives."""
        for parameter in self.parameters:
            if parameter.value_type is not None:
                value, is_optional = arguments[parameter.name], parameter.default is None
                check_type(parameter.name, value, parameter.value_type, is_optional=is_optional)

    def convert_arguments(self, arguments: Arguments) -> Arguments:
        """Return `arguments`, whose types are checked, as the driver takes them, or raise InvalidInputError."""
        for name in (each.name for each in self.parameters if each.value_type is int):
            if (bit_count := int(arguments[name] or 0).bit_length()) > 64:
                raise InvalidInputError(f"{name} must fit in 64 bits, got {bit_count} bits")
        return arguments | self.convert(arguments)


def _convert_update(arguments: Arguments) -> Arguments:
    if _SURROGATE_PAIR_PATTERN.search(update_id := arguments["update_id"]):
        raise InvalidInputError(f"update_id {update_id!a:.80} has a UTF-16 surrogate pair; pass it as one character")
    if arguments["compress"] and not arguments["as_step"]:
        raise InvalidInputError("compress needs as_step=True")
    if (step_weight := arguments["step_weight"]) is not None:
        check_step_weight(step_weight)
        if not arguments["as_step"]:
            raise InvalidInputError("step_weight needs as_step=True")
        step_weight = float(step_weight)
    return {"delta": convert_to_arrays(arguments["delta"]), "step_weight": step_weight}


def _convert_step_weight(arguments: Arguments) -> Arguments:
    if isinstance(step_weight := arguments["step_weight"], bool) or not (
        isinstance(step_weight, Real) and step_weight == 0
    ):
        check_step_weight(step_weight)
    return {"step_weight": float(arguments["step_weight"])}


def _convert_timeout(arguments: Arguments) -> Arguments:
    check_timeout("timeout_s", arguments["timeout_s"])
    return {} if isinstance(arguments["timeout_s"], DefaultTimeout) else {"timeout_s": float(arguments["timeout_s"])}


def _convert_metric(arguments: Arguments) -> Arguments:
    if (metric_id := arguments["metric_id"]) is not None and not is_valid_name(metric_id):
        raise InvalidInputError(
            f"metric_id must be 1 to {MAX_NAME_LENGTH} printable characters, got {metric_id!r:.100}"
        )
    metric = convert_metric(arguments["name"], arguments["value"], arguments["example_count"])
    return {"value": metric.mean, "example_count": metric.example_count}


def _convert_window_count(arguments: Arguments) -> Arguments:
    check_window_count(arguments["window_count"])
    return {"window_count": int(arguments["window_count"])}


_UPDATE_ID = Parameter("update_id", Encoding.UPDATE_ID, str)
_TIMEOUT = Parameter("timeout_s", Encoding.FLOAT, default=DEFAULT_TIMEOUT_S)
_SESSION_NUMBER = Parameter("session_number", Encoding.INT, int, default=None)
_DATA = Parameter("data", Encoding.BODY, bytes)

GET_STATUS = Operation("get_status", "GET /v1/status", formats.STATUS)
GET_ESTIMATE = Operation("get_estimate", "GET /v1/estimate", formats.ESTIMATE)
WAIT_FOR_ESTIMATE = Operation(
    "wait_for_estimate",
    "GET /v1/current-estimate",
    formats.ESTIMATE,
    (
        Parameter("mixed_after", Encoding.RECEIPT, Receipt, default=None),
        replace(_TIMEOUT, default=DEFAULT_WAIT_TIMEOUT_S),
    ),
    _convert_timeout,
)
FETCH_PARTNER_ESTIMATE = Operation(
    "fetch_partner_estimate", "GET /v1/partner-estimate", formats.ESTIMATE, (_TIMEOUT,), _convert_timeout
)
SUBMIT_UPDATE = Operation(
    "submit_update",
    "POST /v1/updates",
    formats.RECEIPT,
    (
        Parameter("delta", Encoding.BODY),
        _UPDATE_ID,
        Parameter("base_round_index", Encoding.INT, int, default=None),
        Parameter("generation", Encoding.INT, int, default=None),
        Parameter("as_step", Encoding.BOOL, bool, default=False),
        Parameter("compress", Encoding.BOOL, bool, default=False),
        Parameter("step_weight", Encoding.FLOAT, default=None),
        _SESSION_NUMBER,
        Parameter("checkpoint", Encoding.BODY, bytes, default=None),
    ),
    _convert_update,
    formats.UPDATE_BODY,
)
ANNOUNCE_STEP_WEIGHT = Operation(
    "announce_step_weight",
    "PUT /v1/step-weight",
    formats.NO_RESULT,
    (Parameter("step_weight", Encoding.FLOAT),),
    _convert_step_weight,
)
GET_RECEIPT: Operation[Receipt | None] = Operation("get_receipt", "GET /v1/receipt", formats.RECEIPT, (_UPDATE_ID,))
GET_JOIN_RECEIPT = Operation("get_join_receipt", "GET /v1/join-receipt", formats.JOIN_RECEIPT)
GET_CHECKPOINT: Operation[bytes | None] = Operation("get_checkpoint", "GET /v1/checkpoint", formats.BYTES)
SAVE_CHECKPOINT = Operation(
    "save_checkpoint",
    "PUT /v1/checkpoint",
    formats.NO_RESULT,
    (_DATA, _SESSION_NUMBER),
    request_format=formats.CHECKPOINT_BODY,
)
START_SESSION = Operation("start_session", "POST /v1/sessions", formats.DOCUMENT_NUMBER)
RECORD_METRIC = Operation(
    "record_metric",
    "POST /v1/metrics",
    formats.NO_RESULT,
    (
        Parameter("name", Encoding.TEXT),
        Parameter("value", Encoding.FLOAT),
        Parameter("example_count", Encoding.FLOAT, default=1),
        Parameter("metric_id", Encoding.TEXT, str, default=None),
    ),
    _convert_metric,
)
GET_FLEET_METRICS = Operation(
    "get_fleet_metrics",
    "GET /v1/fleet-metrics",
    formats.FLEET_METRICS,
    (Parameter("window_count", Encoding.INT, default=MAX_WINDOW_COUNT),),
    _convert_window_count,
)
GET_LEDGER_REPORT = Operation("get_ledger_report", "GET /v1/ledger-report", formats.LEDGER_REPORT)
INSTALL_REVOCATION_LIST = Operation(
    "install_revocation_list",
    "PUT /v1/revocation-list",
    formats.NO_RESULT,
    (_DATA,),
    request_format=formats.DOCUMENT_BODY,
)
GET_SETTINGS = Operation("get_settings", "GET /v1/settings", formats.SETTINGS)
INSTALL_SETTINGS = Operation(
    "install_settings", "PUT /v1/settings", formats.DOCUMENT_NUMBER, (_DATA,), request_format=formats.DOCUMENT_BODY
)
INSTALL_GENERATION = Operation(
    "install_generation",
    "PUT /v1/generation",
    formats.DOCUMENT_NUMBER,
    (_DATA, Parameter("allow_schema_change", Encoding.BOOL, bool, default=False)),
    request_format=formats.GENERATION_BODY,
)
SUSPEND = Operation(
    "suspend",
    "POST /v1/suspend",
    formats.NO_RESULT,
    (Parameter("timeout_s", Encoding.FLOAT, default=DEFAULT_SUSPEND_TIMEOUT_S),),
    _convert_timeout,
)
LEAVE = Operation("leave", "POST /v1/leave", formats.NO_RESULT, (_TIMEOUT,), _convert_timeout)

OPERATIONS: tuple[Operation[Any], ...] = (
    GET_STATUS,
    GET_ESTIMATE,
    WAIT_FOR_ESTIMATE,
    FETCH_PARTNER_ESTIMATE,
    SUBMIT_UPDATE,
    ANNOUNCE_STEP_WEIGHT,
    GET_RECEIPT,
    GET_JOIN_RECEIPT,
    GET_CHECKPOINT,
    SAVE_CHECKPOINT,
    START_SESSION,
    RECORD_METRIC,
    GET_FLEET_METRICS,
    GET_LEDGER_REPORT,
    INSTALL_REVOCATION_LIST,
    GET_SETTINGS,
    INSTALL_SETTINGS,
    INSTALL_GENERATION,
    SUSPEND,
    LEAVE,
)
