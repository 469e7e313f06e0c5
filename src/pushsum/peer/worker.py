"""Where a peer's blocking work runs: in one worker thread, or inline on the event loop."""

import asyncio
import contextlib
import functools
import queue
import threading
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

from pushsum.base.log_relay import LogRelay, get_thread_relay, set_thread_relay

P = ParamSpec("P")
T = TypeVar("T")


class Worker:
    """Runs functions one at a time, in order of submission. A cancelled caller does not interrupt its function.

    ThreadPoolExecutor would refuse work once the main thread has returned, although other threads still use the peer.
    """

    def __init__(self) -> None:
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._is_inline = True
        self.start_thread()

    def start_thread(self) -> None:
        if self._is_inline:
            self._is_inline = False
            self._thread = threading.Thread(
                target=self._run_jobs, args=(get_thread_relay(),), name="pushsum-worker", daemon=True
            )
            self._thread.start()

    async def run(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        if self._is_inline:
            return function(*args, **kwargs)
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._jobs.put(functools.partial(_run_job, future, functools.partial(function, *args, **kwargs)))
        return await future

    def stop_thread(self) -> None:
        """Wait for the submitted functions, and run later ones inline."""
        if not self._is_inline:
            self._is_inline = True
            self._jobs.put(None)
            self._thread.join()

    def _run_jobs(self, relay: LogRelay | None) -> None:
        set_thread_relay(relay)
        while job := self._jobs.get():
            job()
            # An idle worker must not keep the job's model-sized arguments and result alive.
            del job


def _run_job(future: asyncio.Future[Any], function: Callable[[], Any]) -> None:
    try:
        resolve = functools.partial(future.set_result, function())
    except BaseException as error:
        resolve = functools.partial(future.set_exception, error)
    # The loop may have been closed.
    with contextlib.suppress(RuntimeError):
        future.get_loop().call_soon_threadsafe(lambda: future.cancelled() or resolve())
