"""`Peer`: the blocking, thread-safe front end of a `PeerDriver` that runs on its own event loop thread."""

import asyncio
import contextlib
import copy
import os
import queue
import threading
import weakref
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, TypeVar

from pushsum.base.arrays import Tensors
from pushsum.base.escaping import escape_library_logs
from pushsum.base.log_relay import LogRelay, set_thread_relay
from pushsum.errors import PeerStateError, PeerTimeoutError, PeerUnavailableError, PushsumError
from pushsum.network.shaping import Shaping
from pushsum.peer.api_formats import Arguments
from pushsum.peer.config import DEFAULT_LISTEN_ADDRESS, PeerConfig, check_timeout, check_type
from pushsum.peer.driver import CLOSE_TIMEOUT_S, PeerDriver
from pushsum.peer.front_end import FrontEnd
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.peer.model_check import check_schema
from pushsum.peer.operations import LEAVE, SUSPEND, Operation
from pushsum.peer.run_budget import Budget
from pushsum.results import Estimate, Receipt
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

T = TypeVar("T")
_THREAD_EXIT_TIMEOUT_S = 10.0
_INTERRUPT_CHECK_INTERVAL_S = 0.2
# Only a call that races a `stop` in a signal handler can be left without a result.
_CLOSED_CHECK_INTERVAL_S = 1.0


class Peer(FrontEnd):
    """A peer in this process. It gossips in the background from construction until `close`, `suspend` or `leave`.

    The constructor returns once the join is on disk. Opening a data directory again resumes its peer.

    Args:
        data_directory: Where the peer keeps its state. It is created if missing, and locked while the peer runs.
        credentials: The file that `pushsum enroll` wrote for this device.
        model: The tensors that the peer joins with. On resume it is optional, and only its schema is compared.
        weight: The peer's weight in the average, 1.0 by default. It is fixed at the join.
        listen: "host:port" to accept connections on; port 0 picks a free one. None makes the peer dial-only.
        advertise: The "host:port" at which others reach this peer, if that is not `listen`.
        seeds: Addresses of any peers of the swarm. Contacts are saved, so a resumed peer needs none.
        adopt: Contribute the swarm's current estimate instead of the values of `model`.
        join_timeout_s: How long an adopting peer waits for that estimate before raising `PeerTimeoutError`.
        shaping: Emulates a slow device or link.
        constants: A digest for each tensor that is left out of `model`. Peers whose digests differ refuse each other.
        interrupt_event: Once it is set, a constructor that is still waiting raises `PeerTimeoutError`.
        budget: Limits the peer's network and disk bytes in `duration_s`, across restarts. It is off by default,
            because the peer meets it by being dormant for part of the time, and then takes no updates. Set it on a
            metered link, or to limit flash wear; see journal/budget.md.
    """

    def __init__(
        self,
        data_directory: str | os.PathLike[str],
        *,
        credentials: str | os.PathLike[str],
        model: Tensors | None = None,
        weight: float | None = None,
        listen: str | None = DEFAULT_LISTEN_ADDRESS,
        advertise: str | None = None,
        seeds: Sequence[str] = (),
        adopt: bool = False,
        join_timeout_s: float = DEFAULT_TIMEOUT_S,
        shaping: Shaping | None = None,
        constants: Mapping[str, str] | None = None,
        interrupt_event: threading.Event | None = None,
        budget: Budget | None = None,
    ) -> None:
        check_type("interrupt_event", interrupt_event, threading.Event, is_optional=True)
        config = PeerConfig(
            data_directory,
            credentials,
            model,
            weight,
            listen,
            advertise,
            seeds,
            adopt,
            join_timeout_s,
            shaping,
            constants,
            budget,
        )
        escape_library_logs()
        self._stop_callbacks: list[weakref.WeakMethod[Callable[[], None]]] = []
        self._loop_thread = _LoopThread()
        try:
            self._driver = self._loop_thread.run(lambda: PeerDriver.open(config), interrupt_event)
        except BaseException:
            self._loop_thread.stop()
            raise
        # The advertised "host:port", or None for a dial-only peer.
        self.address = self._driver.address

    @property
    def settings(self) -> SwarmSettings:
        return self._driver.settings

    @property
    def receipts_at_stop(self) -> Mapping[str, Receipt]:
        """By update id, the last few receipts when `suspend` or `leave` closed the peer. A trainer reads them."""
        return self._driver.receipts_at_stop

    @property
    def counters_at_stop(self) -> Mapping[str, int]:
        """`Status.counters` of the whole run. Read them only after the peer has closed, as a training job does."""
        return self._driver.counters

    def close(self, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
        """Stop the peer with no handover, and release its directory. Calling it again has no effect.

        Fleet metrics that no other peer has taken within `timeout_s` are lost.
        """
        check_timeout("timeout_s", timeout_s)
        try:
            self._run_stop_callbacks()
        finally:
            self._loop_thread.stop(lambda: self._driver.close(timeout_s))

    def add_stop_callback(self, method: Callable[[], None]) -> None:
        """Call the bound `method` before each `close`, `suspend` and `leave`, for as long as its object exists."""
        self._stop_callbacks = [*(each for each in self._stop_callbacks if each()), weakref.WeakMethod(method)]

    def _run_stop_callbacks(self) -> None:
        for reference in self._stop_callbacks:
            # A forked child may have inherited a lock of the callback from a thread that it does not have.
            if not self._loop_thread.is_forked and (callback := reference()):
                callback()

    def _execute_operation(self, operation: Operation[T], arguments: Arguments) -> T:
        """Run the `PeerDriver` coroutine named `operation.name` on the loop thread, and return its result.

        Raise GenerationMismatchError instead of returning an estimate whose schema differs from the `model` argument.
        """
        is_final = operation is SUSPEND or operation is LEAVE
        if is_final:
            self._run_stop_callbacks()
        result = self._loop_thread.run(lambda: self._driver.execute_operation(operation, arguments))
        if is_final:
            self.close()
        if isinstance(result, Estimate) and result.generation:
            check_schema(result.generation, TensorSchema.from_tensors(result.tensors), self._driver.model_schema)
        return result


class _LoopThread:
    """An event loop in a daemon thread. Exiting the process without `stop` is safe, because a crash is.

    A signal handler may interrupt any call and make its own. So the loop never waits for a lock that a caller holds.
    """

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._lock = threading.RLock()
        self._process_id = os.getpid()
        # The loop references its tasks only weakly.
        self._tasks: set[asyncio.Task[Any]] = set()
        self._is_stopping = self._is_finished = False
        self._finish_task: asyncio.Task[None] | None = None
        self._log_relay = LogRelay()
        self._thread = threading.Thread(target=self._run_loop, name="pushsum-loop", daemon=True)
        self._thread.start()

    @property
    def is_forked(self) -> bool:
        return os.getpid() != self._process_id

    def run(
        self, create_coroutine: Callable[[], Coroutine[Any, Any, T]], interrupt_event: threading.Event | None = None
    ) -> T:
        if self.is_forked:
            raise PeerStateError(f"the peer runs in process {self._process_id}, and a forked child cannot use it")
        finished: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()

        def start_task() -> None:
            self._tasks.add(task := self._loop.create_task(create_coroutine()))
            task.add_done_callback(finish_task)

        def finish_task(task: asyncio.Task[T]) -> None:
            self._tasks.discard(task)
            finished.put(task)

        # The loop raises RuntimeError if a signal handler has closed it after the check.
        with self._lock, contextlib.suppress(RuntimeError):
            if is_accepted := not self._is_stopping:
                self._loop.call_soon_threadsafe(start_task)
        while is_accepted and not (self._loop.is_closed() and finished.empty()):
            try:
                task = finished.get(
                    timeout=_INTERRUPT_CHECK_INTERVAL_S if interrupt_event else _CLOSED_CHECK_INTERVAL_S
                )
            except queue.Empty:
                if interrupt_event is not None and interrupt_event.is_set():
                    raise PeerTimeoutError("interrupt_event was set before the peer had opened") from None
            else:
                if isinstance(error := task.exception(), PushsumError):
                    # `error` is in a reference cycle with `task`, so its traceback would keep the caller's objects.
                    raise copy.copy(error).with_traceback(error.__traceback__) from error.__cause__
                return task.result()
        raise PeerUnavailableError("the peer is closed")

    def stop(self, create_cleanup: Callable[[], Coroutine[Any, Any, None]] | None = None) -> None:
        """Run the cleanup, which ends all calls in progress, or else cancel them. Then join the thread."""
        if self.is_forked:
            return

        def start_finishing() -> None:
            self._finish_task = self._finish_task or self._loop.create_task(self._finish_tasks(create_cleanup))

        # Every call schedules it, since a signal handler's call may have interrupted the first one.
        with self._lock, contextlib.suppress(RuntimeError):
            self._is_stopping = True
            self._loop.call_soon_threadsafe(start_finishing)
        # The interrupted call may also hold the lock for which `join` waits.
        while not self._is_finished:
            self._thread.join(_INTERRUPT_CHECK_INTERVAL_S)
        self._thread.join(_THREAD_EXIT_TIMEOUT_S)

    def _run_loop(self) -> None:
        set_thread_relay(self._log_relay)
        try:
            self._loop.run_forever()
        finally:
            self._loop.close()
            self._log_relay.stop()
            self._is_finished = True

    async def _finish_tasks(self, create_cleanup: Callable[[], Coroutine[Any, Any, None]] | None) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        try:
            if create_cleanup:
                await create_cleanup()
            else:
                for task in tasks:
                    # A task that is cancelled before its first step skips its `finally`, which releases the directory.
                    self._loop.call_soon(task.cancel)
            await asyncio.gather(*filter(None, tasks), return_exceptions=True)
        finally:
            # After the callbacks that hand the tasks' results to their threads.
            self._loop.call_soon(self._loop.stop)
