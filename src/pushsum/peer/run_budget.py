"""A peer's budget, and the schedule that spreads it over time. No I/O and no clock.

Bytes are released at a constant rate, and a peer's credit is what has been released and not spent. A peer whose credit
is used up hands over as for `suspend`, and is dormant until it has the credit for a whole burst. A member of a group
pays for every round, whoever trains, so only absence bounds its cost. journal/budget.md has the alternatives.

The schedule only keeps a peer away from its limits. The transport and the store enforce them.
"""

import math
import numbers
from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from typing import NamedTuple

import numpy as np

from pushsum.errors import InvalidInputError
from pushsum.node.handover import Throttle
from pushsum.results import Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

# For each member of a group. Handshakes, control messages and the publish of one stripe do not shrink with the model.
_OVERHEAD_PARAMETER_COUNT = 10_000
_FLOAT32_ENCODING_FACTOR = 4
# In pairs, a handover sends and saves the whole estimate without rounding.
_PAIRS_FACTOR = 2
# Everything is released by this fraction of the duration, so that the last burst ends in time.
_RELEASE_FRACTION = 0.9
# With less than this fraction of a burst, catching up and handing over would leave little for updates.
_MIN_BURST_FRACTION = 0.25
# A small budget keeps the rest for catching up and one update.
_MAX_RESERVE_FRACTION = 0.5
# `leave` sends, and an opening writes, the pending mass of a dormant peer as float64, whatever the encoding.
_UNROUNDED_BYTES_PER_PARAMETER = 8.5
_MAX_VALUE = 1e18


@dataclass(frozen=True, slots=True)
class _Costs:
    """In bytes per parameter."""

    # Each burst pays once for catching up and handing over, so smaller ones fit fewer updates into a budget.
    burst: float
    # Never released. It pays for the last update, two publishes and the handover.
    reserve: float
    # What one more batch may need. With less than this left, the peer disconnects even if it holds weight.
    margin: float
    minimum: float
    # A limit has a reserve for the unrounded mass only if this much remains for a burst and its handover.
    min_active: float
    # Added to the reserve of a peer that rebases, which it must do before it can hand over after a long sleep.
    rebase: float = 0
    # Whether the reserve for the unrounded mass is for the next opening, so that no handover may spend it.
    reserves_opening: bool = False


_COSTS = {
    "network_bytes": _Costs(burst=8, reserve=8, margin=0.25, minimum=8, min_active=4),
    # The minimum also covers opening and one snapshot, without which the log would grow from run to run.
    "disk_bytes": _Costs(burst=16, reserve=16, margin=4, minimum=36, min_active=36, rebase=16, reserves_opening=True),
}


@dataclass(frozen=True, slots=True, kw_only=True)
class Budget:
    """Limits on all runs of a peer that open within `duration_s` of the first, with equal limits. None is unlimited."""

    # The time over which the bytes are spread, sleep included. The limits also hold after it.
    duration_s: float
    # Limits the counter `bytes_sent`.
    network_bytes: float | None = None
    # Limits the counter `disk_bytes_written`.
    disk_bytes: float | None = None

    def __post_init__(self) -> None:
        for field in fields(self):
            value = getattr(self, field.name)
            if value is None and field.default is None:
                continue
            if isinstance(value, bool) or not isinstance(value, numbers.Real) or value <= 0 or not value <= _MAX_VALUE:
                raise InvalidInputError(
                    f"budget {field.name} must be a positive number of at most {_MAX_VALUE:g}, got {value!r:.100}"
                )
            object.__setattr__(self, field.name, float(value))
        if self.network_bytes is None and self.disk_bytes is None:
            raise InvalidInputError("a budget needs network_bytes, disk_bytes or both")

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


class _Account:
    """The schedule of one resource. `progress` is the released fraction, from 0 to 1."""

    def __init__(
        self,
        limit_bytes: float,
        costs: _Costs,
        scale: int,
        parameter_count: int,
        read_spent_bytes: Callable[[], int],
        opening_bytes: int,
    ) -> None:
        self._limit_bytes = int(limit_bytes)
        self._read_spent_bytes = read_spent_bytes
        self._burst_bytes = costs.burst * scale
        self._margin_bytes = costs.margin * scale
        # New settings or a larger model can put a running budget below its minimum.
        available_bytes = max(limit_bytes, costs.minimum * scale)
        unrounded_bytes = _UNROUNDED_BYTES_PER_PARAMETER * parameter_count
        if available_bytes - unrounded_bytes < costs.min_active * scale:
            unrounded_bytes = 0
        self._margin_bytes += costs.reserves_opening * unrounded_bytes
        reserve_bytes = min(costs.reserve * scale, _MAX_RESERVE_FRACTION * (available_bytes - unrounded_bytes))
        self._max_overdraft_bytes = self._burst_bytes + reserve_bytes
        self.releasable_bytes = self._limit_bytes - reserve_bytes - unrounded_bytes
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
    """Continues from `usage` at `now`. The two `read_` functions return totals that include it."""

    def __init__(
        self,
        budget: Budget,
        schema: TensorSchema,
        settings: SwarmSettings,
        read_sent_bytes: Callable[[], int],
        read_written_bytes: Callable[[], int],
        now: float,
        usage: BudgetUsage | None = None,
        can_rebase: bool = False,
    ) -> None:
        scale, usage = _compute_cost_scale(schema, settings), usage or BudgetUsage(budget.duration_s)
        costs = {name: replace(each, reserve=each.reserve + can_rebase * each.rebase) for name, each in _COSTS.items()}
        self._accounts = {
            name: _Account(limit_bytes, costs[name], scale, schema.size, read_spent_bytes, opening_bytes)
            for name, read_spent_bytes, opening_bytes in (
                ("network_bytes", read_sent_bytes, 0),
                ("disk_bytes", read_written_bytes, usage.opening_written_bytes),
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
            budget_remaining_disk_bytes=remaining_bytes.get("disk_bytes"),
        )


def _compute_cost_scale(schema: TensorSchema, settings: SwarmSettings) -> int:
    """Return the factor that converts `_Costs` to bytes."""
    is_uncompressed = settings.share_encoding == "float32"
    factor = _FLOAT32_ENCODING_FACTOR if is_uncompressed else np.dtype(schema.estimate_dtype).itemsize // 4
    factor *= _PAIRS_FACTOR if settings.mixing == "pairs" else 1
    return factor * (schema.size + settings.group_size * _OVERHEAD_PARAMETER_COUNT)
