"""Waits that end once an event is set, and the trainer's clock.

The event is polled and never waited on. `Event.wait` holds a lock that `Event.set` needs, so a signal handler that ran
in the waiting thread could deadlock.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import TypeVar

from pushsum.errors import PeerUnavailableError
from pushsum.peer.system_clock import read_clock

T = TypeVar("T")

_CHECK_INTERVAL_S = 0.2


class CallInterruptedError(PeerUnavailableError):
    """The caller stopped waiting for the result. The call may still reach the peer."""


class Waiter:
    def __init__(self, interrupt_event: threading.Event) -> None:
        self.interrupt_event = interrupt_event
        self._finishes_calls = False

    def read_clock(self) -> float:
        return read_clock()

    def sleep_until(self, deadline: float) -> None:
        while (remaining_s := deadline - self.read_clock()) > 0 and not self.interrupt_event.is_set():
            time.sleep(min(remaining_s, _CHECK_INTERVAL_S))

    def run_call(self, function: Callable[[], T]) -> T:
        """Return `function()`. It runs in a thread, so that a peer that has stopped answering can be abandoned."""
        future: futures.Future[T] = futures.Future()
        thread = threading.Thread(target=_set_result, args=(future, function), name="pushsum-call", daemon=True)
        thread.start()
        while thread.is_alive():
            is_last_interval = self.interrupt_event.is_set() and not self._finishes_calls
            thread.join(_CHECK_INTERVAL_S)
            if is_last_interval and not future.done():
                raise CallInterruptedError("the trainer was interrupted before the peer answered")
        return future.result()

    @contextlib.contextmanager
    def finish_calls_if_interrupted(self) -> Iterator[None]:
        """Abandon no call in a block that starts after the interrupt: it saves what the interrupt has left unsaved."""
        self._finishes_calls = self.interrupt_event.is_set()
        try:
            yield
        finally:
            self._finishes_calls = False


def _set_result(future: futures.Future[T], function: Callable[[], T]) -> None:
    try:
        future.set_result(function())
    except BaseException as error:
        future.set_exception(error)
