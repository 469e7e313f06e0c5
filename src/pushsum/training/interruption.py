"""Waits that end once an event is set, and the trainer's clock.

The event is polled and never waited on. `Event.wait` holds a lock that `Event.set` needs, so a signal handler that ran
in the waiting thread could deadlock.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import TypeVar

from pushsum.errors import PeerUnavailableError
from pushsum.peer.system_clock import read_clock

T = TypeVar("T")

_CHECK_INTERVAL_S = 0.1
# A call that saves progress is not abandoned sooner than this.
_MIN_SAVE_DURATION_S = 0.8


class CallInterruptedError(PeerUnavailableError):
    """The caller stopped waiting for the result. The call may still reach the peer."""


class Waiter:
    """`is_remote` says that the peer is another process, which may stop answering while this one runs."""

    def __init__(self, interrupt_event: threading.Event, *, is_remote: bool = False) -> None:
        self.interrupt_event = interrupt_event
        self._is_remote = is_remote
        self._finishes_calls = False
        self._interrupt_count = 0
        self._deadline = math.inf

    def interrupt_waits(self) -> None:
        self._interrupt_count += 1
        self.interrupt_event.set()

    def read_clock(self) -> float:
        return read_clock()

    def sleep_until(self, deadline: float) -> None:
        while (remaining_s := deadline - self.read_clock()) > 0 and not self.interrupt_event.is_set():
            time.sleep(min(remaining_s, _CHECK_INTERVAL_S))

    def pause_briefly(self) -> None:
        """Sleep between two polls of a wait that an interrupt does not end."""
        time.sleep(_CHECK_INTERVAL_S / 2)

    def run_call(self, function: Callable[[], T]) -> T:
        """Return `function()`. It runs in a thread, so that a peer that has stopped answering can be abandoned."""
        future: futures.Future[T] = futures.Future()
        thread = threading.Thread(target=_set_result, args=(future, function), name="pushsum-call", daemon=True)
        min_end_time, interrupt_count = self.read_clock() + _MIN_SAVE_DURATION_S, self._interrupt_count
        if not start_thread(thread):
            return function()
        while thread.is_alive():
            is_last_interval = self.interrupt_event.is_set() and not self._finishes_calls
            thread.join(_CHECK_INTERVAL_S)
            if self._is_remote and (now := self.read_clock()) >= min_end_time and not future.done():
                if now >= self._deadline + _MIN_SAVE_DURATION_S:
                    raise PeerUnavailableError("the peer did not answer within timeout_s")
                is_last_interval |= self._interrupt_count > interrupt_count
            if is_last_interval and not future.done():
                raise CallInterruptedError("the trainer was interrupted before the peer answered")
        try:
            return future.result()
        finally:
            # The traceback of an exception refers to this frame, and `future` to that exception.
            del future

    @contextlib.contextmanager
    def limit_calls(self, deadline: float) -> Iterator[None]:
        """In the block, raise PeerUnavailableError if a remote peer is silent shortly after `deadline`."""
        previous, self._deadline = self._deadline, min(self._deadline, deadline)
        try:
            yield
        finally:
            self._deadline = previous

    def finish_calls_if_interrupted(self) -> contextlib.AbstractContextManager[None]:
        """Abandon no call in a block that starts after the interrupt: it saves what the interrupt has left unsaved."""
        return self._finish_calls(self.interrupt_event.is_set())

    def finish_saving_calls(self) -> contextlib.AbstractContextManager[None]:
        """Also abandon no call to a peer in this process if the interrupt comes later. The block must not wait."""
        return self._finish_calls(self.interrupt_event.is_set() or not self._is_remote)

    @contextlib.contextmanager
    def _finish_calls(self, finishes_calls: bool) -> Iterator[None]:
        previous, self._finishes_calls = self._finishes_calls, finishes_calls
        try:
            yield
        finally:
            self._finishes_calls = previous


def start_thread(thread: threading.Thread) -> bool:
    """Return whether `thread` has started. Python 3.12.1 starts none once the main thread has returned."""
    try:
        thread.start()
    except RuntimeError:
        return False
    return True


def _set_result(future: futures.Future[T], function: Callable[[], T]) -> None:
    try:
        future.set_result(function())
    except BaseException as error:
        future.set_exception(error)
        del future
