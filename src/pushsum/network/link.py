"""State that all connections of one peer share: limits, the emulated link, counters and the event queue."""

import asyncio
import math
from collections.abc import Callable, Container

import numpy as np

from pushsum.identity.credentials import Identity
from pushsum.identity.document_store import DocumentStore
from pushsum.network.events import FrameReceived, NetworkEvent
from pushsum.network.shaping import Shaping, create_rate_limiter

# The most that one system call moves, and so the most work that one connection does before others get a turn.
PIECE_SIZE_BYTES = 256 * 1024
# Buffered bytes are limited to this many frames of the maximum size: inbound in total, outbound per connection.
_MAX_BUFFERED_FRAME_COUNT = 2
_MIN_BUFFER_LIMIT_BYTES = 8 * 1024 * 1024
# Small frames have an allowance of their own, so that stalled payloads never delay acknowledgments.
_SMALL_FRAME_SIZE_BYTES = 16 * 1024
_SMALL_FRAME_ALLOWANCE_BYTES = 1024 * 1024
# The memory of the objects that describe one frame. Counting it bounds the number of tiny frames.
_FRAME_OVERHEAD_BYTES = 512


class FrameBudget:
    """Limits the memory of inbound frames, from their header until the caller takes them."""

    def __init__(self, limit_bytes: int, loop: asyncio.AbstractEventLoop) -> None:
        self.limit_bytes = limit_bytes
        self._loop = loop
        self._reserved_bytes = 0
        self._waiters: list[Callable[[], None]] = []

    def reserve_frame(self, size_bytes: int, on_release: Callable[[], None]) -> bool:
        """Count a frame against the inbound limit. If it does not fit, `on_release` is called when it might."""
        allowance_bytes = _SMALL_FRAME_ALLOWANCE_BYTES if size_bytes <= _SMALL_FRAME_SIZE_BYTES else 0
        reserved_bytes = self._reserved_bytes + size_bytes + _FRAME_OVERHEAD_BYTES
        if reserved_bytes > self.limit_bytes + allowance_bytes:
            self._waiters.append(on_release)
            return False
        self._reserved_bytes = reserved_bytes
        return True

    def release_frame(self, size_bytes: int) -> None:
        self._reserved_bytes -= size_bytes + _FRAME_OVERHEAD_BYTES
        for waiter in self._waiters:
            self._loop.call_soon(waiter)
        self._waiters.clear()


class Link:
    """One peer's end of the network. Used only on its event loop."""

    def __init__(
        self,
        identity: Identity,
        max_first_frame_size_bytes: int,
        max_frame_size_bytes: int,
        progress_period_s: float,
        shaping: Shaping,
        documents: DocumentStore,
        on_event: Callable[[], None],
    ) -> None:
        self.loop = asyncio.get_running_loop()
        self.identity = identity
        self.max_first_frame_size_bytes = min(max_first_frame_size_bytes, max_frame_size_bytes)
        self.max_frame_size_bytes = max_frame_size_bytes
        self.progress_period_s = progress_period_s
        self.shaping = shaping
        self.delay_s = shaping.delay_s
        self.send_limiter = create_rate_limiter(shaping)
        self.receive_limiter = create_rate_limiter(shaping)
        self.piece_size_bytes = PIECE_SIZE_BYTES
        if self.send_limiter:
            self.piece_size_bytes = min(PIECE_SIZE_BYTES, self.send_limiter.piece_size_bytes)
        # One buffer for all sockets: `recv` would allocate a whole piece for every small message.
        self.receive_buffer = np.empty(self.piece_size_bytes, np.uint8).data
        self.blocked_names: Container[str] = frozenset()
        self.documents = documents
        self.counters = {"bytes_sent": 0, "bytes_received": 0, "handshakes": 0, "relay_bytes_sent": 0}
        self.max_bytes_sent = self.max_bytes_received = math.inf
        self._events: list[NetworkEvent] = []
        self._on_event = on_event
        self.direct_budget = FrameBudget(self.buffer_limit_bytes, self.loop)
        # With one budget, a carrier could wait for memory held by the incomplete frames of its own tunnels.
        self.tunnel_budget = FrameBudget(self.buffer_limit_bytes, self.loop)
        self._queued_frames: list[tuple[FrameBudget, int]] = []

    @property
    def buffer_limit_bytes(self) -> int:
        return max(_MAX_BUFFERED_FRAME_COUNT * self.max_frame_size_bytes, _MIN_BUFFER_LIMIT_BYTES)

    def emit_frame(self, connection_id: int, frame: memoryview, budget: FrameBudget) -> None:
        self._queued_frames.append((budget, len(frame)))
        self.emit_event(FrameReceived(connection_id, frame))

    def emit_event(self, event: NetworkEvent) -> None:
        self._events.append(event)
        self._on_event()

    def take_events(self) -> list[NetworkEvent]:
        """Return the queued events. Their frames stop counting against the inbound limit."""
        events, self._events = self._events, []
        for budget, size_bytes in self._queued_frames:
            budget.release_frame(size_bytes)
        self._queued_frames.clear()
        return events
