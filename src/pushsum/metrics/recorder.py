"""Validates the application's metrics, and keeps their weighted means until they are taken."""

import contextlib
import hashlib
import numbers
import struct
from collections import OrderedDict
from itertools import islice
from typing import Any, SupportsFloat

from pushsum.base.weights import MAX_JOINED_WEIGHT, MIN_JOINED_WEIGHT
from pushsum.errors import InvalidInputError
from pushsum.metrics.results import MetricValue
from pushsum.tensors.schema import MAX_MAGNITUDE
from pushsum.wire.messages.metrics import MAX_NAME_COUNT, MAX_NAME_LENGTH, MIN_CONTRIBUTOR_COUNT, is_valid_name

OMITTED_NAMES_WARNING = (
    f"Some metrics are omitted. A fleet can aggregate {MAX_NAME_COUNT} names in one window, "
    f"and omits a name unless it counts {MIN_CONTRIBUTOR_COUNT} peers that recorded it."
)
ZERO_VALUE = MetricValue(0.0, 0.0)
_MAX_ID_COUNT = 10_000
_DIGEST_SIZE_BYTES = 8
MAX_ENCODED_IDS_SIZE_BYTES = _MAX_ID_COUNT * _DIGEST_SIZE_BYTES
# The digest of a call, and the fraction of its examples that has not left as cover.
_COVERED_ROW = struct.Struct(f"<{_DIGEST_SIZE_BYTES}sd")
MAX_COVERED_IDS_SIZE_BYTES = _MAX_ID_COUNT * _COVERED_ROW.size


class MetricRecorder:
    def __init__(self) -> None:
        # Taken values stay as zeros, so that the limit applies to every name that was ever recorded.
        self._values: dict[str, MetricValue] = {}
        # By name and `metric_id`, oldest first.
        self._recent_values: OrderedDict[tuple[str, str], MetricValue] = OrderedDict()
        # The digests of earlier runs' calls with a `metric_id`, oldest first.
        self._earlier_digests: dict[bytes, None] = {}
        # How many of the last ids have values that were not yet taken, and not yet sent.
        self._untaken_id_count = self._unsent_id_count = 0
        self._sent_digests: list[bytes] = []
        # By digest, for calls of any run that have given cover, the fraction of their examples that has not left.
        self._kept_fractions: dict[bytes, float] = {}
        self._covered_rows: list[bytes] = []

    def record_value(
        self, name: str, value: SupportsFloat, example_count: SupportsFloat, metric_id: str | None = None
    ) -> None:
        added = convert_metric(name, value, example_count)
        if name not in self._values and len(self._values) == MAX_NAME_COUNT:
            raise InvalidInputError(
                f"cannot record metric {name!r}: the limit is {MAX_NAME_COUNT} names, and these are in use: "
                f"{', '.join(map(repr, self._values))}"
            )
        if metric_id is not None:
            if (previous := self._recent_values.get((name, metric_id))) == added:
                return
            if previous is not None:
                raise InvalidInputError(
                    f"metric_id {metric_id!r} of metric {name!r} was used for {previous}, got {added}"
                )
            if (digest := _compute_call_digest(name, metric_id, added)) in self._earlier_digests:
                return
            self._recent_values[name, metric_id] = added
            self._untaken_id_count += 1
            self._unsent_id_count += 1
            if len(self._recent_values) > _MAX_ID_COUNT:
                self._recent_values.popitem(last=False)
            added = MetricValue(added.mean, added.example_count * self._kept_fractions.get(digest, 1.0))
        self._values[name] = combine_values(self._values.get(name, ZERO_VALUE), added)

    def mark_taken_values_sent(self) -> None:
        calls = islice(reversed(self._recent_values.items()), self._untaken_id_count, self._unsent_id_count)
        self._sent_digests += reversed([_compute_call_digest(*key, value) for key, value in calls])
        self._unsent_id_count = self._untaken_id_count

    def scale_unsent_values(self, name: str, factor: float, *, is_taken: bool) -> None:
        """Note that cover has left `factor` of the values of `name` that are taken, or else of the other ones."""
        start, stop = (self._untaken_id_count, self._unsent_id_count) if is_taken else (0, self._untaken_id_count)
        for key, value in islice(reversed(self._recent_values.items()), start, stop):
            if key[0] == name:
                digest = _compute_call_digest(*key, value)
                self._kept_fractions[digest] = fraction = min(1.0, self._kept_fractions.pop(digest, 1.0) * factor)
                self._covered_rows.append(_COVERED_ROW.pack(digest, fraction))
        self._kept_fractions = dict(list(self._kept_fractions.items())[-_MAX_ID_COUNT:])

    def take_covered_ids(self) -> bytes:
        """Return the fractions to save before the cover leaves. After a crash, a retry adds only what was kept."""
        data, self._covered_rows = b"".join(self._covered_rows), []
        return data

    def take_sent_ids(self) -> bytes:
        """Return the ids to save before their values leave. A crash loses the others, so their retries must count."""
        data, self._sent_digests = b"".join(self._sent_digests), []
        return data

    def restore_ids(self, data: bytes, covered_data: bytes = b"") -> None:
        self._kept_fractions = dict(_COVERED_ROW.iter_unpack(covered_data))
        offsets = range(0, len(data), _DIGEST_SIZE_BYTES)
        self._earlier_digests = dict.fromkeys(data[offset : offset + _DIGEST_SIZE_BYTES] for offset in offsets)

    def get_values(self) -> dict[str, MetricValue]:
        """Return what was recorded since the last `take_values`."""
        return {
            name: MetricValue(value.mean, min(value.example_count, MAX_JOINED_WEIGHT))
            for name, value in self._values.items()
            if value.example_count
        }

    def take_values(self) -> dict[str, MetricValue]:
        values = self.get_values()
        self._values, self._untaken_id_count = dict.fromkeys(self._values, ZERO_VALUE), 0
        return values


def combine_values(first: MetricValue, second: MetricValue) -> MetricValue:
    if not (first.example_count and second.example_count):
        return first if first.example_count else second
    total = first.example_count + second.example_count
    mean = (first.mean * first.example_count + second.mean * second.example_count) / total
    # Rounding must not take the mean outside the range that both were checked against.
    return MetricValue(sorted((first.mean, mean, second.mean))[1], total)


def convert_metric(name: str, value: SupportsFloat, example_count: SupportsFloat) -> MetricValue:
    """Return the arguments of `record_metric` as floats, or raise InvalidInputError."""
    if not is_valid_name(name):
        raise InvalidInputError(
            f"a metric's name must be 1 to {MAX_NAME_LENGTH} printable characters, got {name!r:.100}"
        )
    mean, count = convert_scalar(value), convert_scalar(example_count)
    if mean is None or not abs(mean) <= MAX_MAGNITUDE:
        raise InvalidInputError(
            f"the value of metric {name!r} must be one finite number of at most {MAX_MAGNITUDE:g} in magnitude, "
            f"got {value!r:.100}"
        )
    if count is None or not (count == 0 or MIN_JOINED_WEIGHT <= count <= MAX_JOINED_WEIGHT):
        raise InvalidInputError(
            f"the example_count of metric {name!r} must be 0 or from {MIN_JOINED_WEIGHT:g} to {MAX_JOINED_WEIGHT:g}, "
            f"got {example_count!r:.100}"
        )
    return MetricValue(mean, count)


def _compute_call_digest(name: str, metric_id: str, value: MetricValue) -> bytes:
    text = f"{name}\n{metric_id}\n{value.mean!r}\n{value.example_count!r}"
    return hashlib.shake_128(text.encode()).digest(_DIGEST_SIZE_BYTES)


def convert_scalar(value: Any) -> float | None:
    """Return a real number, or the only element of a NumPy, PyTorch or JAX array, as a float."""
    with contextlib.suppress(ValueError, TypeError, RuntimeError, OverflowError):
        if isinstance(number := value.item() if hasattr(value, "item") else value, numbers.Real):
            return float(number)
    return None
