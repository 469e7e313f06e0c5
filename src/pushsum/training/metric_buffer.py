"""Averages the trainer's metrics between its calls to the peer, so that recording one in every step is cheap."""

import contextlib
import logging
from collections.abc import Callable
from typing import SupportsFloat

from pushsum.errors import InvalidInputError, PeerUnavailableError
from pushsum.fleet.metrics_recorder import MetricRecorder
from pushsum.fleet.metrics_results import MetricValue
from pushsum.peer.interface import PeerInterface
from pushsum.training.interruption import Waiter

_logger = logging.getLogger(__name__)


class MetricBuffer:
    def __init__(self, peer: PeerInterface, waiter: Waiter, get_round_period_s: Callable[[], float]) -> None:
        self._peer = peer
        self._waiter = waiter
        self._get_round_period_s = get_round_period_s
        self._recorder = MetricRecorder()
        self._flush_at = 0.0
        self._refused_names: set[str] = set()

    def record_value(self, name: str, value: SupportsFloat, example_count: SupportsFloat) -> None:
        """The trainer flushes whenever it polls the peer. A loop that only evaluates flushes here, once a round."""
        self._recorder.record_value(name, value, example_count)
        if self._waiter.read_clock() >= self._flush_at and not self._waiter.interrupt_event.is_set():
            self.flush_values()

    def flush_values(self) -> None:
        """Values that the peer does not confirm are dropped, because a retry could count them twice."""
        if values := self._recorder.take_values():
            with contextlib.suppress(PeerUnavailableError):
                self._waiter.run_call(lambda: self._send_values(values))
        self._flush_at = self._waiter.read_clock() + self._get_round_period_s()

    def _send_values(self, values: dict[str, MetricValue]) -> None:
        for name, value in values.items():
            try:
                self._peer.record_metric(name, value.mean, value.example_count)
            except InvalidInputError as error:
                # Earlier clients of the peer have used up its names. That must not abort an update.
                if name not in self._refused_names:
                    self._refused_names.add(name)
                    _logger.warning("the peer refused a metric: %s", error)
