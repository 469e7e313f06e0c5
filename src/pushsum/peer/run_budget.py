"""A peer's budget, and the schedule that spreads it over time. No I/O and no clock.

Bytes are released at a constant rate, and a peer's credit is what has been released and not spent. A peer whose credit
is used up hands over as for `suspend`, and is dormant until it has the credit for a whole burst. A running peer
saves and forwards every block, whoever trains, so only absence bounds its cost. journal/budget.md has the alternatives.

On the network, bursts and the reserve are multiples of the measured cost of an update, which depends on the model,
its sparsity and the swarm.

The schedule only keeps a peer away from its limits. The transport and the store enforce them.
"""

import math
import numbers
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from typing import NamedTuple

import numpy as np

from pushsum.base.phases import Throttle
from pushsum.errors import InvalidInputError
from pushsum.results import Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

# Handshakes, reports, manifests and the map of joins do not shrink with the model.
_OVERHEAD_PARAMETER_COUNT = 480_000
# In pairs, every exchange sends a whole share.
_PAIRS_FACTOR = 2
# Everything is released by this fraction of the duration, so that the last burst ends in time.
_RELEASE_FRACTION = 0.9
# With less than this fraction of a burst, catching up and handing over would leave little for updates.
_MIN_BURST_FRACTION = 0.25
# A small budget keeps the rest for catching up and one update.
_MAX_RESERVE_FRACTION = 0.5
_MAX_VALUE = 1e18
# A burst pays once for catching up, which can cost as much as several updates. The reserve pays for the update that is
# unpublished when the credit ends, and for the one after it.
_BURST_UPDATE_COUNT = 32
_RESERVE_UPDATE_COUNT = 2
_MEASURED_UPDATE_COUNT = 5


@dataclass(frozen=True, slots=True)
class _Costs:
    """In bytes per parameter. On the network, `burst` and `reserve` apply only until an update has been measured."""

    # Each burst pays once for catching up and handing over, so smaller ones fit fewer updates into a budget.
    burst: float
    # Never released. It pays for the last update, two blocks and the handover.
    reserve: float
    # What one more batch may need. With less than this left, the peer disconnects even if its updates are unpublished.
    margin: float
    minimum: float
    # Kept for the next opening, which seals the updates that were not yet uploaded. No handover may spend it.
    opening: float = 0
    # Added to the reserve of a peer with a rounding remainder, whose two shares a leave sends.
    remainder: float = 0
    # Added to the reserve of a peer whose steps have unsent rows, which a leave publishes in a block of all rows.
    unsent_rows: float = 0


_COSTS = {
    "network_bytes": _Costs(burst=8, reserve=8, margin=0.25, minimum=8, remainder=2.1, unsent_rows=1),
    "download_bytes": _Costs(burst=8, reserve=2, margin=0.25, minimum=8, unsent_rows=1),
    # The minimum also covers opening and one snapshot, without which the log would grow from run to run.
    "disk_bytes": _Costs(burst=16, reserve=16, margin=4, minimum=36, opening=8.5),
}


@dataclass(frozen=True, slots=True, kw_only=True)
class Budget:
    """Limits on all runs of a peer that open within `duration_s` of the first, with equal limits. None is unlimited."""

    # The time over which the bytes are spread, sleep included. The limits also hold after it.
    duration_s: float
    # Limits the counter `bytes_sent`.
    network_bytes: float | None = None
    # Limits the counter `bytes_received`.
    download_bytes: float | None = None
    # Limits the counter `disk_bytes_written`.
    disk_bytes: float | None = None
    # With False, all bytes are released at once. `run_training_job` sets that, since each wake pays for catching up.
    is_paced: bool = True

    def __post_init__(self) -> None:
        if not isinstance(self.is_paced, bool):
            raise InvalidInputError(f"budget is_paced must be True or False, got {self.is_paced!r:.100}")
        for field in fields(self):
            value = getattr(self, field.name)
            if field.type is bool or (value is None and field.default is None):
                continue
            if isinstance(value, bool) or not isinstance(value, numbers.Real) or value <= 0 or not value <= _MAX_VALUE:
                raise InvalidInputError(
                    f"budget {field.name} must be a positive number of at most {_MAX_VALUE:g}, got {value!r:.100}"
                )
            object.__setattr__(self, field.name, float(value))
        if all(getattr(self, name) is None for name in _COSTS):
            raise InvalidInputError("a budget needs network_bytes, disk_bytes or both, or download_bytes")

    def check_minimums(self, schema: TensorSchema, settings: SwarmSettings) -> None:
        for name, costs in _COSTS.items():
            limit_bytes, min_bytes = getattr(self, name), costs.minimum * _compute_cost_scale(schema, settings)
            if limit_bytes is not None and limit_bytes < min_bytes:
                raise InvalidInputError(
                    f"budget {name}={limit_bytes:.0f} is too small: with {schema.size} parameters, a peer needs at "
                    f"least {min_bytes:.0f} bytes to catch up, take part and suspend"
                )


class BudgetUsage(NamedTuple):
    """The progress of a budget over all runs so far."""

    duration_s: float
    elapsed_s: float = 0.0
    sent_bytes: int = 0
    written_bytes: int = 0
    # What the first run wrote to open. It is not part of the first burst.
    opening_written_bytes: int = 0
    is_throttled: bool = False
    received_bytes: int = 0
    # The measured cost of one update, or 0 if there is none.
    update_sent_bytes: int = 0
    update_received_bytes: int = 0


class UpdateMeter:
    """Measures the bytes from one publish of the peer's updates to the next, without catching up.

    It takes the median, because a peer sometimes adds a batch or serves the model to a new neighbor.
    """

    def __init__(self, usage: BudgetUsage) -> None:
        # The bytes sent and received.
        self.cost_bytes = usage.update_sent_bytes, usage.update_received_bytes
        self._samples = deque([self.cost_bytes] if any(self.cost_bytes) else [], _MEASURED_UPDATE_COUNT)
        # The published index and the counters at the start of the current sample.
        self._start: tuple[int, int, int] | None = None

    def record_counters(self, published_index: int | None, sent_bytes: int, received_bytes: int) -> None:
        """`published_index` is None while the peer is catching up, or has saved no update in this run."""
        if published_index is None:
            self._start = None
        elif self._start is None or published_index != self._start[0]:
            if self._start and published_index > self._start[0]:
                self._samples.append((sent_bytes - self._start[1], received_bytes - self._start[2]))
                sent, received = map(statistics.median_low, zip(*self._samples, strict=True))
                self.cost_bytes = sent, received
            self._start = published_index, sent_bytes, received_bytes


class _Account:
    """The schedule of one resource. `progress` is the released fraction, from 0 to 1."""

    def __init__(
        self,
        limit_bytes: float,
        costs: _Costs,
        scale: int,
        parameter_count: int,
        read_spent_bytes: Callable[[], int],
        opening_bytes: float,
        update_bytes: int,
        remainder_bytes: float,
    ) -> None:
        self._limit_bytes = int(limit_bytes)
        self._read_spent_bytes = read_spent_bytes
        self._burst_bytes, reserve_bytes = costs.burst * scale, costs.reserve * scale
        self._margin_bytes = costs.margin * scale
        if update_bytes:
            self._burst_bytes = _BURST_UPDATE_COUNT * update_bytes + _OVERHEAD_PARAMETER_COUNT
            reserve_bytes = _RESERVE_UPDATE_COUNT * update_bytes + _OVERHEAD_PARAMETER_COUNT + self._margin_bytes
        # New settings or a larger model can put a running budget below its minimum.
        available_bytes = max(limit_bytes, costs.minimum * scale)
        kept_bytes = costs.opening * parameter_count
        if available_bytes - kept_bytes < costs.minimum * scale:
            kept_bytes = 0
        self._margin_bytes += kept_bytes
        reserve_bytes = min(reserve_bytes, _MAX_RESERVE_FRACTION * (available_bytes - kept_bytes)) + remainder_bytes
        self._max_overdraft_bytes = self._burst_bytes + reserve_bytes
        self.releasable_bytes = self._limit_bytes - reserve_bytes - kept_bytes
        self._initial_bytes = min(self.releasable_bytes, opening_bytes + self._burst_bytes)

    @property
    def remaining_bytes(self) -> int:
        return self._limit_bytes - self._read_spent_bytes()

    @property
    def is_at_limit(self) -> bool:
        return self.remaining_bytes <= self._margin_bytes

    def compute_credit(self, progress: float) -> float:
        return self._initial_bytes + progress * (self.releasable_bytes - self._initial_bytes) - self._read_spent_bytes()

    def is_overdrawn(self, progress: float) -> bool:
        return self.is_at_limit or self.compute_credit(progress) <= -self._max_overdraft_bytes

    def compute_resume_progress(self) -> float:
        """Return the progress at which the credit suffices for a burst, or infinity if it never will."""
        first_credit, last_credit = self.compute_credit(0), self.compute_credit(1)
        if last_credit < _MIN_BURST_FRACTION * self._burst_bytes:
            return math.inf
        missing_bytes = min(self._burst_bytes, last_credit) - first_credit
        return missing_bytes / (last_credit - first_credit) if missing_bytes > 0 else 0.0


class BudgetSchedule:
    """Continues from `usage` at `now`. The `read_` functions return totals that include it."""

    def __init__(
        self,
        budget: Budget,
        schema: TensorSchema,
        settings: SwarmSettings,
        read_sent_bytes: Callable[[], int],
        read_written_bytes: Callable[[], int],
        now: float,
        usage: BudgetUsage | None = None,
        read_received_bytes: Callable[[], int] = lambda: 0,
        has_remainder: bool = False,
        has_unsent_rows: bool = False,
    ) -> None:
        scale, usage = _compute_cost_scale(schema, settings), usage or BudgetUsage(budget.duration_s)
        self._accounts = {
            name: _Account(
                limit_bytes,
                _COSTS[name],
                scale,
                schema.size,
                read_spent_bytes,
                opening_bytes if budget.is_paced else math.inf,
                update_bytes,
                (has_remainder * _COSTS[name].remainder + has_unsent_rows * _COSTS[name].unsent_rows) * schema.size,
            )
            for name, read_spent_bytes, opening_bytes, update_bytes in (
                ("network_bytes", read_sent_bytes, 0, usage.update_sent_bytes),
                ("download_bytes", read_received_bytes, 0, usage.update_received_bytes),
                # One dense write may come at any time, and stops the peer if it does not fit.
                ("disk_bytes", read_written_bytes, usage.opening_written_bytes, 0),
            )
            if (limit_bytes := getattr(budget, name)) is not None
        }
        self._start_time = now - usage.elapsed_s
        self._duration_s = usage.duration_s
        self.is_throttled = usage.is_throttled
        # Whether too little remained for a full opening, which keeps the peer dormant for this run.
        self.is_exhausted = False

    @property
    def is_at_limit(self) -> bool:
        """Whether even the reserve is used up."""
        return self.is_exhausted or any(account.is_at_limit for account in self._accounts.values())

    @property
    def releasable_disk_bytes(self) -> float:
        return self._accounts["disk_bytes"].releasable_bytes if "disk_bytes" in self._accounts else math.inf

    def update_throttle(self, now: float) -> Throttle:
        if self.is_exhausted:
            self.is_throttled = True
            return Throttle.DISCONNECT
        accounts = self._accounts.values()
        progress = min(1.0, (now - self._start_time) / (_RELEASE_FRACTION * self._duration_s))
        self.is_throttled |= any(account.compute_credit(progress) <= 0 for account in accounts)
        self.is_throttled &= now < self.compute_resume_time()
        if not self.is_throttled:
            return Throttle.NONE
        return Throttle.DISCONNECT if any(each.is_overdrawn(progress) for each in accounts) else Throttle.HAND_OVER

    def compute_resume_time(self) -> float:
        """Return when the throttle ends, or infinity if there is none or it is final."""
        if self.is_exhausted or not self.is_throttled:
            return math.inf
        progress = max(account.compute_resume_progress() for account in self._accounts.values())
        return self._start_time + progress * _RELEASE_FRACTION * self._duration_s

    def complete_status(self, status: Status, now: float) -> Status:
        remaining_bytes = {name: account.remaining_bytes for name, account in self._accounts.items()}
        return replace(
            status,
            is_throttled=self.is_throttled,
            is_budget_spent=self.is_throttled and self.compute_resume_time() == math.inf,
            budget_remaining_s=max(0.0, self._start_time + self._duration_s - now),
            budget_remaining_network_bytes=remaining_bytes.get("network_bytes"),
            budget_remaining_download_bytes=remaining_bytes.get("download_bytes"),
            budget_remaining_disk_bytes=remaining_bytes.get("disk_bytes"),
        )


def _compute_cost_scale(schema: TensorSchema, settings: SwarmSettings) -> int:
    """Return the factor that converts `_Costs` to bytes."""
    factor = np.dtype(schema.estimate_dtype).itemsize // 4
    factor *= _PAIRS_FACTOR if settings.mixing == "pairs" else 1
    return factor * (schema.size + _OVERHEAD_PARAMETER_COUNT)
