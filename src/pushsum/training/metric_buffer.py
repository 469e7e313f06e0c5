"""Averages the trainer's metrics between its calls to the peer, so that recording one in every step is cheap."""

import contextlib
import logging
import threading
from collections import deque
from typing import SupportsFloat

from pushsum.errors import InvalidInputError, PeerUnavailableError, PushsumError
from pushsum.metrics.recorder import MetricRecorder, convert_metric
from pushsum.metrics.results import MetricValue
from pushsum.peer.interface import PeerInterface
from pushsum.peer.peer import Peer
from pushsum.training.interruption import Waiter, start_thread

_logger = logging.getLogger(__name__)

_FLUSH_DELAY_ROUNDS = 0.1
# A signal handler may have interrupted the thread that is sending.
_SEND_LOCK_TIMEOUT_S = 2.0


class MetricBuffer:
    """Sends each value to `peer` after a short delay, on `flush_values`, or before a `Peer` stops."""

    def __init__(self, peer: PeerInterface, waiter: Waiter) -> None:
        self._peer = peer
        self._waiter = waiter
        # The caller sets it whenever it reads the status.
        self.round_period_s = 0.0
        # Recording takes no lock, since a signal handler that interrupts it may stop the peer, which sends the values.
        self._values: deque[tuple[str, MetricValue]] = deque()
        # Enforces the limit on names.
        self._name_recorder = MetricRecorder()
        self._timer: threading.Timer | None = None
        # Makes a flush wait for the values that the timer is already sending.
        self._send_lock = threading.RLock()
        self._is_sending = False
        self._flush_at = 0.0
        self._refused_names: set[str] = set()
        if isinstance(peer, Peer):
            peer.add_stop_callback(self._send_values)

    def record_value(self, name: str, value: SupportsFloat, example_count: SupportsFloat) -> None:
        """Buffer a value. After a round without a flush it is sent at once, since the process may only evaluate."""
        converted = convert_metric(name, value, example_count)
        self._name_recorder.record_value(name, 0, 0)
        self._values.append((name, converted))
        if self._timer is None:
            timer = self._timer = threading.Timer(_FLUSH_DELAY_ROUNDS * self.round_period_s, self._send_values)
            timer.daemon = True
            # Without the thread, the values wait for the next flush.
            start_thread(timer)
        if self._waiter.read_clock() >= self._flush_at and not self._waiter.interrupt_event.is_set():
            self.flush_values()

    def flush_values(self) -> None:
        """Send the buffered values. Those that the peer does not confirm are dropped: a retry could count twice."""
        if self._values or self._is_sending:
            with contextlib.suppress(PeerUnavailableError):
                self._waiter.run_call(self._send_values)
        self._flush_at = self._waiter.read_clock() + self.round_period_s

    def _send_values(self) -> None:
        with contextlib.ExitStack() as stack:
            if self._send_lock.acquire(timeout=_SEND_LOCK_TIMEOUT_S):
                stack.callback(self._send_lock.release)
            timer, self._timer = self._timer, None
            if timer:
                timer.cancel()
            self._is_sending, recorder = True, MetricRecorder()
            # A signal handler's call may empty the queue meanwhile.
            with contextlib.suppress(IndexError):
                for _ in range(len(self._values)):
                    name, value = self._values.popleft()
                    recorder.record_value(name, value.mean, value.example_count)
            with contextlib.suppress(PushsumError):
                for name, value in recorder.take_values().items():
                    self._send_value(name, value)
            self._is_sending = False

    def _send_value(self, name: str, value: MetricValue) -> None:
        try:
            self._peer.record_metric(name, value.mean, value.example_count)
        except InvalidInputError as error:
            # Earlier clients of the peer have used up its names. That must not abort an update.
            if name not in self._refused_names:
                self._refused_names.add(name)
                _logger.warning("the peer refused a metric: %s", error)
