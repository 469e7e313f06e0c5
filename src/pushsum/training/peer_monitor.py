"""What the trainer knows about its peer: its status, its estimate and its unpublished step, with bounded waits."""

import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from pushsum.base.arrays import Tensors
from pushsum.errors import PeerTimeoutError, PeerUnavailableError, StaleUpdateError, UpdateConflictError
from pushsum.peer.client import Client
from pushsum.peer.interface import PeerInterface
from pushsum.peer.model_check import check_schema
from pushsum.peer.peer import Peer
from pushsum.peer.waits import describe_batch_wait
from pushsum.results import Estimate, Receipt
from pushsum.tensors.schema import TensorSchema
from pushsum.training.interruption import CallInterruptedError, Waiter
from pushsum.training.metric_buffer import MetricBuffer

POLL_INTERVAL_ROUNDS = 0.1
# Blocks are a round apart, and their times are measured with the jitter of a call to the peer.
_MIN_READ_INTERVAL_ROUNDS = 0.5
# A step on a slow link, or in a batch that is not full, extends a wait by up to this fraction of K rounds.
_MAX_WAIT_EXTENSION = 0.75
_MIN_RECONNECTION_TIMEOUT_S = 3.0
# A peer that only reconnects, as for new settings, has mixed within one round, and mixes again within another.
_MIN_CUT_OFF_ROUNDS = 2.0
_logger = logging.getLogger(__name__)


class SavedStep(NamedTuple):
    delta: Tensors
    receipt: Receipt


class PeerMonitor:
    def __init__(self, peer: PeerInterface, waiter: Waiter, counters: Counter[str]) -> None:
        self._peer = peer
        self._waiter = waiter
        self._counters = counters
        self.metrics = MetricBuffer(peer, waiter)
        self._last_step: SavedStep | None = None
        # The steps, also of earlier trainers, that are not known to be on another disk, lent or dropped.
        self.open_step_ids: list[str] = []
        # The rounds in which the peer has mixed while it had an unpublished step. They do not make progress stale.
        self.blocked_round_count = 0
        self._has_timed_out = False
        self.app_settings: dict[str, Any] = {}
        self._settings_version = 0
        self._read_status()
        # The `update_index` of the last step, which is an earlier trainer's until this one has saved one.
        self._last_update_index = self.status.update_count
        self.estimate = waiter.run_call(peer.get_estimate)
        self._estimate_mix_time, self._estimate_update_index = self._mix_time, self._released_index

    @property
    def pending_step(self) -> SavedStep | None:
        """This trainer's last step, until another disk has it. A peer that is cut off may still publish it alone."""
        step = self._last_step
        return step if step and step.receipt.update_id in self.open_step_ids else None

    @property
    def is_alone(self) -> bool:
        """Whether the peer is its swarm's only member, whose steps enter its estimate at once."""
        return self.status.is_current and self.is_isolated

    @property
    def is_isolated(self) -> bool:
        return not self.status.contact_count and not self.status.connection_count

    @property
    def is_mixing(self) -> bool:
        return self.status.is_current and not self.status.is_throttled

    @property
    def is_cut_off(self) -> bool:
        return not self.status.is_current and self.status.rounds_since_mix >= _MIN_CUT_OFF_ROUNDS

    @property
    def is_mixing_on_time(self) -> bool:
        return self.is_mixing and not self._has_timed_out

    @property
    def has_unpublished_step(self) -> bool:
        return self._estimate_update_index < self._last_update_index

    @property
    def can_submit(self) -> bool:
        """Whether another step would mix, and not queue behind an earlier one."""
        return self.is_mixing and not self.has_unpublished_step and self.pending_step is None

    @property
    def must_wait_for_budget(self) -> bool:
        """Deferred progress is worth at most one step, so a peer that cannot publish spends no budget on it either."""
        status = self.status
        is_blocked = not self.is_mixing or (self._has_timed_out and self.has_unpublished_step)
        must_wait = status.is_throttled or (is_blocked and bool(status.budget_remaining_s))
        return must_wait and not (status.is_budget_spent or status.credentials_error)

    @property
    def _released_index(self) -> int:
        """The last update for which the next step need not wait."""
        return max(self.status.mixed_update_index, self.status.lent_update_index)

    def confirm_budget_spent(self) -> bool:
        """Return whether the budget was spent, and the peer has not restarted with a new one since."""
        try:
            return self.status.is_budget_spent and self._waiter.run_call(self._peer.get_status).is_budget_spent
        except PeerUnavailableError:
            return True

    def resume_steps(self, update_ids: Sequence[str]) -> None:
        """Follow the steps that an earlier trainer has left open in the present generation."""
        self.open_step_ids = list(update_ids)
        self._check_receipts()

    def count_replaced_steps(self, update_ids: Sequence[str]) -> None:
        """Count the steps that an earlier trainer has left open, and that a new generation has found unpublished."""
        for receipt in filter(None, map(self._read_receipt, update_ids)):
            if not (receipt.scale and receipt.is_scale_exact):
                self._counters["stale_updates"] += 1

    def has_dropped_step_at_stop(self) -> bool:
        """Return whether an open step was dropped during a successful suspend. The next trainer counts it."""
        receipts = self._peer.receipts_at_stop if isinstance(self._peer, Peer | Client) else {}
        return any(each in receipts and not receipts[each].scale for each in self.open_step_ids)

    def record_step(self, delta: Tensors, receipt: Receipt) -> None:
        if receipt.generation == self.estimate.generation:
            self.open_step_ids = list(dict.fromkeys([*self.open_step_ids, receipt.update_id]))
            self._last_step, self._last_update_index = SavedStep(delta, receipt), receipt.update_index

    def refresh_state(self, *, must_read_estimate: bool = False, estimate: Estimate | None = None) -> None:
        """Read the status, and the estimate if it has changed and the caller has not just read it."""
        previous = self.status
        self._read_status()
        self.metrics.flush_values()
        status = self.status
        if is_replaced := status.update_count < max(previous.update_count, self._last_update_index):
            # An empty or restored disk never publishes the steps that it lacks.
            self._last_step, self._last_update_index = None, status.update_count
        has_mixed = self._mix_time - self._estimate_mix_time > _MIN_READ_INTERVAL_ROUNDS * status.round_period_s
        has_changed = (
            is_replaced
            or status.peer_id != previous.peer_id
            or status.is_current != self.estimate.is_current
            or status.generation != self.estimate.generation
            or status.origin_change_count != previous.origin_change_count
            or self._released_index != self._estimate_update_index
            or (has_mixed and not self.is_alone)
        )
        if estimate or has_changed or must_read_estimate:
            self._record_estimate(estimate or self._waiter.run_call(self._peer.get_estimate))
        if self.open_step_ids and not (self.has_unpublished_step and len(self.open_step_ids) == 1):
            self._check_receipts()
        if self.can_submit:
            self._has_timed_out = False

    def wait_until_published(self, timeout_rounds: float) -> None:
        self.wait_until(lambda: not self.has_unpublished_step, timeout_rounds)

    def wait_before_last_step(self, max_timeout_s: float) -> None:
        """Wait until the peer takes another step, even after an earlier interrupt.

        A peer that has only just lost its connections, as after a sleep, gets half of `max_timeout_s` to dial.
        """
        if self._has_timed_out or self.is_isolated:
            return
        with contextlib.suppress(CallInterruptedError):
            self.refresh_state()
        status = self.status
        if self.can_submit or status.is_throttled or not status.contact_count:
            return
        if not status.connection_count:
            max_timeout_s = min(max_timeout_s / 2, max(_MIN_RECONNECTION_TIMEOUT_S, status.round_period_s))
        receipt, deadline = self.pending_step and self.pending_step.receipt, self._waiter.read_clock() + max_timeout_s
        was_interrupted = self._waiter.interrupt_event.is_set()
        with contextlib.suppress(PeerTimeoutError, CallInterruptedError, StaleUpdateError):
            self._waiter.run_call(partial(self._peer.wait_for_estimate, mixed_after=receipt, timeout_s=max_timeout_s))
            self.refresh_state()
            while self.pending_step and self.is_mixing and self._waiter.read_clock() < deadline:
                if self._waiter.interrupt_event.is_set() and not was_interrupted:
                    return
                self._waiter.pause_briefly()
                self.refresh_state()

    def wait_for_budget(self, timeout_rounds: float) -> None:
        waiter = self._waiter
        deadline = waiter.read_clock() + timeout_rounds * self.status.round_period_s
        while self.must_wait_for_budget and not waiter.interrupt_event.is_set():
            if waiter.read_clock() >= deadline:
                return
            waiter.sleep_until(waiter.read_clock() + POLL_INTERVAL_ROUNDS * self.status.round_period_s)
            self.refresh_state()
        self._has_timed_out = False

    def wait_until(self, predicate: Callable[[], bool], timeout_rounds: float) -> None:
        """After one timeout, no call waits until the peer takes a step again."""
        waiter, period_s, start_time = self._waiter, self.status.round_period_s, self._waiter.read_clock()
        deadline = start_time
        while not (predicate() or self._has_timed_out or waiter.interrupt_event.is_set()):
            if self.status.phase == "dormant" or (self.is_isolated and not self.status.is_current):
                return
            deadline = max(deadline, self._compute_deadline(start_time, timeout_rounds))
            timeout_s = min(deadline - waiter.read_clock(), POLL_INTERVAL_ROUNDS * period_s)
            if timeout_s <= 0:
                self._has_timed_out = True
                self._counters["mix_timeouts"] += 1
                if timeout_rounds and (cause := describe_batch_wait(self.status)):
                    _logger.warning("the last step is not published after mix_timeout_rounds: %s", cause)
            else:
                self.refresh_state(estimate=self._poll_estimate(timeout_s))

    def _compute_deadline(self, start_time: float, timeout_rounds: float) -> float:
        """Return the end of a wait that began at `start_time`. A peer that still mixes is not cut off, only delayed."""
        status = self.status
        if self.is_mixing and timeout_rounds:
            max_extension_s = _MAX_WAIT_EXTENSION * status.staleness_limit_rounds * status.round_period_s
            start_time += min(max(0.0, self._mix_time - start_time), max_extension_s)
        return start_time + timeout_rounds * status.round_period_s

    def _poll_estimate(self, timeout_s: float) -> Estimate | None:
        """Wait for `timeout_s`, or return the estimate as soon as the unpublished step is in it."""
        if self.pending_step is None or not self.has_unpublished_step:
            self._waiter.sleep_until(self._waiter.read_clock() + timeout_s)
            return None
        wait = partial(self._peer.wait_for_estimate, mixed_after=self.pending_step.receipt, timeout_s=timeout_s)
        # After a switch of generation, the refresh that follows forgets the dropped step.
        with contextlib.suppress(PeerTimeoutError, StaleUpdateError):
            return self._waiter.run_call(wait)
        return None

    def _read_status(self) -> None:
        self.status = self._waiter.run_call(self._peer.get_status)
        self.metrics.round_period_s = self.status.round_period_s
        # When the estimate last mixed, on the waiter's clock.
        self._mix_time = self._waiter.read_clock() - self.status.rounds_since_mix * self.status.round_period_s
        if self.status.settings_version > self._settings_version:
            settings = self._waiter.run_call(self._peer.get_settings)
            self.app_settings, self._settings_version = settings.app, settings.version

    def _record_estimate(self, estimate: Estimate) -> None:
        status, previous = self.status, self.estimate
        if estimate.generation != previous.generation:
            check_schema(
                estimate.generation, *(TensorSchema.from_tensors(each.tensors) for each in (estimate, previous))
            )
            self._counters.update(["stale_updates"] * len(self.open_step_ids))
            self.open_step_ids, self._last_update_index = [], 0
        # A longer gap between two estimates is an absence.
        round_count = estimate.round_index - previous.round_index
        if self.has_unpublished_step and 0 < round_count <= status.staleness_limit_rounds / 2:
            self.blocked_round_count += round_count
        self.estimate = estimate
        self._estimate_mix_time, self._estimate_update_index = self._mix_time, self._released_index

    def _read_receipt(self, update_id: str) -> Receipt | None:
        # The receipt of an earlier trainer's step may have expired.
        with contextlib.suppress(UpdateConflictError):
            return self._waiter.run_call(partial(self._peer.get_receipt, update_id))
        return None

    def _check_receipts(self) -> None:
        is_last_member = self.status.is_current and not self.status.connection_count
        for update_id in list(self.open_step_ids):
            if (receipt := self._read_receipt(update_id)) is not None:
                if receipt.update_index > self._estimate_update_index:
                    return
                is_lent = receipt.update_index <= self.status.lent_update_index
                if not receipt.scale:
                    self._counters["stale_updates"] += 1
                elif not (receipt.is_final or is_last_member or is_lent):
                    return
            self.open_step_ids.remove(update_id)
        self._last_step = None
