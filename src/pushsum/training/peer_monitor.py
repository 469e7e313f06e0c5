"""What the trainer knows about its peer: its status, which updates are unpublished, and bounded waits for both."""

import contextlib
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from pushsum.base import tuning
from pushsum.base.arrays import Tensors
from pushsum.errors import PeerTimeoutError, PeerUnavailableError, StaleUpdateError
from pushsum.peer.interface import PeerInterface
from pushsum.peer.model_check import check_schema
from pushsum.results import Estimate, Receipt
from pushsum.tensors.schema import TensorSchema
from pushsum.training.interruption import CallInterruptedError, Waiter
from pushsum.training.metric_buffer import MetricBuffer
from pushsum.training.rounding import compute_total_norm

POLL_INTERVAL_ROUNDS = 0.1
# Missing weight usually arrives within this time. After it, steps are scaled to the weight that the group has.
_WEIGHT_WAIT_ROUNDS = 3
# An update that misses its round's upload phase is still unpublished when the next one is saved.
_MAX_UNPUBLISHED_COUNT = 2
# Publishes are a round apart, and their times are measured with the jitter of a call to the peer.
_JITTER_ROUNDS = 0.5
_MIN_RECONNECTION_TIMEOUT_S = 3.0


@dataclass(frozen=True, slots=True)
class UnpublishedUpdate:
    delta: Tensors
    receipt: Receipt
    save_time: float


class PeerMonitor:
    def __init__(self, peer: PeerInterface, waiter: Waiter, counters: Counter[str]) -> None:
        self._peer = peer
        self._waiter = waiter
        self._counters = counters
        self.metrics = MetricBuffer(peer, waiter)
        self.unpublished: list[UnpublishedUpdate] = []
        self._has_timed_out = False
        # Since when the peer has been waiting for weight.
        self._weight_wait_time = math.inf
        self.app_settings: dict[str, Any] = {}
        self._settings_version = 0
        self._read_status()
        # Any of an earlier trainer's updates may be unpublished. Steps need not wait for a rebase.
        self._initial_update_count = self.status.update_count - (self.status.unacknowledged_rebase_count or 0)
        self.estimate = waiter.run_call(peer.get_estimate)
        self._record_estimate(self.estimate)

    @property
    def is_alone(self) -> bool:
        """Whether the peer is its swarm's only member, whose updates enter its estimate at once."""
        return self.status.is_current and self.is_isolated

    @property
    def is_isolated(self) -> bool:
        return not self.status.contact_count and not self.status.connection_count

    @property
    def is_mixing(self) -> bool:
        status, waited_s = self.status, self._waiter.read_clock() - self._weight_wait_time
        may_scale_step = status.mean_partner_weight > 0 and waited_s > _WEIGHT_WAIT_ROUNDS * status.round_period_s
        has_weight = not status.is_waiting_for_weight or (may_scale_step and status.group_size > 1)
        return status.is_current and has_weight and not status.is_throttled

    @property
    def must_wait_for_budget(self) -> bool:
        """Deferred progress is worth at most one update, so a peer that cannot mix spends no budget on it either."""
        status = self.status
        is_saving_credit = bool(status.budget_remaining_s) and not self.is_mixing
        return (status.is_throttled or is_saving_credit) and not (status.is_budget_spent or status.credentials_error)

    @property
    def can_submit(self) -> bool:
        """Whether another update would mix, and not pile up behind earlier ones."""
        if self.status.is_waiting_for_weight:
            # A step makes the peer withhold the earlier updates.
            return self.is_mixing
        if not self.is_mixing or self.status.settled_update_index < self._initial_update_count:
            return False
        # Only a later mix proves that the peer was not already cut off while an update was trained.
        return len(self.unpublished) < _MAX_UNPUBLISHED_COUNT and all(
            self.mix_time > update.save_time for update in self.unpublished
        )

    @property
    def is_mixing_on_time(self) -> bool:
        return self.is_mixing and not self._has_timed_out

    def can_submit_early(self, *, is_last: bool) -> bool:
        """Return whether a trainer that is stopping may add its progress to updates that are not overdue."""
        count = len(self.unpublished)
        return self.is_mixing_on_time and count > 0 and (is_last or count <= _MAX_UNPUBLISHED_COUNT)

    def confirm_budget_spent(self) -> bool:
        """Return whether the budget was spent, and the peer has not restarted with a new one since."""
        try:
            return self.status.is_budget_spent and self._waiter.run_call(self._peer.get_status).is_budget_spent
        except PeerUnavailableError:
            return True

    def measure_unpublished(self) -> float:
        """Return the sum of the unpublished updates' L2 norms."""
        return sum(compute_total_norm(update.delta) for update in self.unpublished)

    def has_mixed_since(self, mix_time: float, round_count: float = 1.0) -> bool:
        """Return whether the peer's last mix is at least `round_count` rounds after the one at `mix_time`."""
        return self.mix_time - mix_time > (math.ceil(round_count) - _JITTER_ROUNDS) * self.status.round_period_s

    def refresh_state(self, *, must_read_estimate: bool = False, estimate: Estimate | None = None) -> None:
        """Read the status, and the estimate if it has changed and the caller has not just read it."""
        previous = self.status
        self._read_status()
        self.metrics.flush_values()
        update_count = max([previous.update_count, *(each.receipt.update_index for each in self.unpublished)])
        if is_replaced := self.status.peer_id != previous.peer_id or self.status.update_count < update_count:
            # An empty or restored disk never publishes the updates that it lacks.
            self.unpublished, self._initial_update_count, self._has_timed_out = [], 0, False
        has_changed = (
            is_replaced
            or self.status.is_current != self.estimate.is_current
            or self.status.generation != self.estimate.generation
            or self.status.settled_update_index != self._estimate_update_index
            or (self.has_mixed_since(self._estimate_mix_time) and not self.is_alone)
        )
        if estimate or has_changed or must_read_estimate:
            self._record_estimate(estimate or self._waiter.run_call(self._peer.get_estimate))
        if self.can_submit and not self.unpublished:
            self._has_timed_out = False

    def wait_until_published(self, timeout_rounds: float) -> None:
        self.wait_until(lambda: not self.unpublished, timeout_rounds)

    def wait_for_reconnection(self, max_timeout_s: float) -> None:
        """Let a peer that has only just lost its connections, as after a sleep, dial. An interrupt does not skip it."""
        if self._has_timed_out or self.is_isolated:
            return
        status = self._waiter.run_call(self._peer.get_status)
        if status.connection_count or not status.contact_count or status.is_throttled:
            return
        timeout_s = min(max_timeout_s, max(_MIN_RECONNECTION_TIMEOUT_S, status.round_period_s))
        with contextlib.suppress(PeerTimeoutError, CallInterruptedError):
            self._waiter.run_call(partial(self._peer.wait_for_estimate, timeout_s=timeout_s))
        self.refresh_state()

    def wait_for_budget(self) -> None:
        """This ends with the budget's duration at the latest."""
        waiter = self._waiter
        while self.must_wait_for_budget and not waiter.interrupt_event.is_set():
            waiter.sleep_until(waiter.read_clock() + POLL_INTERVAL_ROUNDS * self.status.round_period_s)
            self.refresh_state()
        self._has_timed_out = False

    def wait_until(self, predicate: Callable[[], bool], timeout_rounds: float) -> None:
        """After one timeout, no call waits until the peer mixes again."""
        waiter, period_s, start_time = self._waiter, self.status.round_period_s, self._waiter.read_clock()
        deadline = start_time
        while not (predicate() or self._has_timed_out or self.is_isolated or waiter.interrupt_event.is_set()):
            if self.status.phase == "dormant":
                return
            deadline = max(deadline, self._compute_deadline(start_time, timeout_rounds))
            timeout_s = min(deadline - waiter.read_clock(), POLL_INTERVAL_ROUNDS * period_s)
            if timeout_s <= 0:
                self._has_timed_out = True
                self._counters["mix_timeouts"] += 1
            else:
                self.refresh_state(estimate=self._poll_estimate(timeout_s))

    def _compute_deadline(self, start_time: float, timeout_rounds: float) -> float:
        """Return the end of a wait that began at `start_time`. Only a wait without a caller's deadline is extended."""
        status = self.status
        if not self._waiter.has_deadline:
            # A slow peer uploads many times less often than once a round.
            timeout_rounds = max(timeout_rounds, status.is_leaf * status.staleness_limit_rounds / 2)
            if status.is_waiting_for_batch and self.is_mixing:
                # The batch waits for slower members. A peer that still mixes is not cut off.
                max_wait_s = tuning.EXPECTED_STEP_WAIT_FRACTION * status.staleness_limit_rounds * status.round_period_s
                start_time += min(max(0.0, self.mix_time - start_time), max_wait_s)
        return start_time + timeout_rounds * status.round_period_s

    def _poll_estimate(self, timeout_s: float) -> Estimate | None:
        """Wait for `timeout_s`, or return the estimate as soon as the last unpublished update is in it."""
        if not self.unpublished:
            self._waiter.sleep_until(self._waiter.read_clock() + timeout_s)
            return None
        wait = partial(self._peer.wait_for_estimate, mixed_after=self.unpublished[-1].receipt, timeout_s=timeout_s)
        # After a switch of generation, the refresh that follows forgets the dropped updates.
        with contextlib.suppress(PeerTimeoutError, StaleUpdateError):
            return self._waiter.run_call(wait)
        return None

    def _read_status(self) -> None:
        self.status = self._waiter.run_call(self._peer.get_status)
        self.metrics.round_period_s = self.status.round_period_s
        start_time = min(self._weight_wait_time, self._waiter.read_clock())
        self._weight_wait_time = start_time if self.status.is_waiting_for_weight else math.inf
        # When the estimate last mixed, on the waiter's clock.
        self.mix_time = self._waiter.read_clock() - self.status.rounds_since_mix * self.status.round_period_s
        if self.status.settings_version > self._settings_version:
            settings = self._waiter.run_call(self._peer.get_settings)
            self.app_settings, self._settings_version = settings.app, settings.version

    def _record_estimate(self, estimate: Estimate) -> None:
        status = self.status
        if estimate.generation != self.estimate.generation:
            check_schema(
                estimate.generation, *(TensorSchema.from_tensors(each.tensors) for each in (estimate, self.estimate))
            )
            self.unpublished = []
        self.estimate = estimate
        self._estimate_mix_time, self._estimate_update_index = self.mix_time, status.settled_update_index
        self.unpublished = [
            each for each in self.unpublished if each.receipt.update_index > status.settled_update_index
        ]
