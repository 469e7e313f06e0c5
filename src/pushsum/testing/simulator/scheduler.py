"""Simulated time. Events at equal times run in the order in which they were scheduled."""

import heapq
import re
from collections.abc import Callable
from typing import Any

# Buffers are too long to read, and the address in a memoryview's repr differs between runs.
_BUFFER_PATTERN = re.compile(r"<memory at 0x\w+>|\bb'(?:[^'\\]|\\.)*'|\bb\"(?:[^\"\\]|\\.)*\"")


class Scheduler:
    """A discrete-event queue. If `trace` is set, it receives one line for each thing that happens."""

    def __init__(self, trace: Callable[[str], None] | None = None) -> None:
        self.now = 0.0
        self.event_count = 0
        self.trace = trace
        self._queue: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []

    def call_at(self, time: float, callback: Callable[..., object], *arguments: Any) -> None:
        self.event_count += 1
        heapq.heappush(self._queue, (max(time, self.now), self.event_count, callback, arguments))

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        self.call_at(self.now + delay_s, callback, *arguments)

    def run_for(self, duration_s: float, until: Callable[[], object] | None = None) -> bool:
        """Return True, at once, if `until()` becomes true."""
        queue, end = self._queue, self.now + duration_s
        while until is None or not until():
            if not queue or queue[0][0] > end:
                self.now = end
                return False
            self.now, _, callback, arguments = heapq.heappop(queue)
            callback(*arguments)
        return True

    def log_event(self, source: str, *details: object) -> None:
        if self.trace is not None:
            self.trace(_BUFFER_PATTERN.sub("<buffer>", " ".join([f"{self.now:10.4f}", source, *map(str, details)])))
