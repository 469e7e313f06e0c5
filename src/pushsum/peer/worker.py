"""Where a peer's blocking work runs: in one worker thread, or inline on the event loop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Worker:
    """Runs functions one at a time, in order of submission. A cancelled caller does not interrupt its function."""

    def __init__(self) -> None:
        self._executor: ThreadPoolExecutor | None = ThreadPoolExecutor(1, thread_name_prefix="pushsum-worker")

    async def run(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        if self._executor is None:
            return function(*args, **kwargs)
        return await asyncio.wrap_future(self._executor.submit(function, *args, **kwargs))

    def stop_thread(self) -> None:
        """Wait for the submitted functions, and run later ones inline."""
        executor, self._executor = self._executor, None
        if executor:
            executor.shutdown()
