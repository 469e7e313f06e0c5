"""One batch of a peer's work: inputs go through the core, and its records are saved before any output is returned.

Nothing here touches the event loop, so a batch can run in a worker thread.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from pushsum.base.arrays import Buffer
from pushsum.errors import PushsumError, StorageError
from pushsum.network.connection import VersionRefused
from pushsum.network.events import Connected, Disconnected, FrameReceived, NetworkEvent
from pushsum.node.core import PeerCore
from pushsum.overlay.effects import Opening
from pushsum.peer.budget_tracker import BudgetTracker
from pushsum.serialization import DecodeError
from pushsum.storage.store import Store
from pushsum.wire.messages import MESSAGE_SERIALIZER

# Up to this size a batch runs on the event loop, where it is cheaper than in a thread (journal/transport.md).
MAX_INLINE_PARAMETER_COUNT = 100_000


class Pending:
    """The type of `PENDING`, which `Call.poll` returns to be polled again in the next batch."""


PENDING = Pending()


@dataclass(slots=True, eq=False)
class Call:
    """An application call. It is polled in every batch until it returns a value or raises a PushsumError."""

    poll: Callable[[PeerCore, float], Any]
    future: asyncio.Future[Any]
    # A batch runs at this time at the latest, so that `poll` can time out.
    deadline: float = math.inf
    result: Any = PENDING
    error: PushsumError | None = None

    @property
    def is_finished(self) -> bool:
        return self.result is not PENDING or self.error is not None


@dataclass(slots=True)
class BatchOutput:
    """What the driver may do now that the batch is saved, in field order."""

    # Emulated compute time of a slow device.
    stall_s: float = 0.0
    openings: list[Opening] = field(default_factory=list)
    frames: list[tuple[int, list[Buffer]]] = field(default_factory=list)
    closes: list[int] = field(default_factory=list)


class BatchProcessor:
    """Owns the core and the store. Not thread-safe: one batch runs at a time."""

    def __init__(
        self,
        core: PeerCore,
        store: Store,
        slowdown: float,
        now: float,
        budget: BudgetTracker | None = None,
    ) -> None:
        self.core = core
        self._store = store
        self._slowdown = slowdown
        self._budget = budget
        self._earliest_round_time = (
            now + random.Random().uniform(0, self._slow_round_period_s) if slowdown > 1 else -math.inf
        )

    @property
    def _slow_round_period_s(self) -> float:
        return self._slowdown * self.core.settings.round_period_s

    def get_deadline(self) -> float:
        resume_time = self._budget.schedule.compute_resume_time() if self._budget else math.inf
        return min(self.core.get_deadline(), self._get_round_deadline() + self.core.round_slack_s, resume_time)

    def process_batch(self, events: list[NetworkEvent], calls: list[Call], now: float) -> BatchOutput:
        """Run and save one batch, and empty `events`. Any exception means that the peer must stop.

        `now` is when the events were collected. A later time could expire a timeout whose answer has just arrived.
        """
        start_cpu_s = time.thread_time() if self._slowdown > 1 else 0.0
        output = BatchOutput()
        events.reverse()
        while events:
            # Popping frees each frame as soon as the core is done with it.
            self._handle_event(events.pop(), output.closes, now)
        if self._budget:
            self.core.apply_throttle(self._budget.schedule.update_throttle(now), now)
        if now >= self._get_round_deadline():
            self.core.start_round(now)
            if self._slowdown > 1:
                self._earliest_round_time = now + self._slow_round_period_s
        self.core.advance(now)
        for call in calls:
            self._poll_call(call, now)
        # A small update and its upload then share one sync. A large one gets its receipt first.
        is_small = self.core.state.schema.size <= MAX_INLINE_PARAMETER_COUNT
        if calls and is_small and self.core.phase == "active" and self.core.get_deadline() <= now:
            self.core.advance(now)
            for call in calls:
                if not call.is_finished:
                    self._poll_call(call, now)
        effects = self.core.take_effects()
        self._store.save(effects, self.core.state)
        output.openings = effects.openings
        # A message that goes to a whole group is encoded once.
        messages = {id(message): message for _, message in effects.sends}
        frames = {key: MESSAGE_SERIALIZER.encode(message) for key, message in messages.items()}
        output.frames = [(connection_id, frames[id(message)]) for connection_id, message in effects.sends]
        output.closes += effects.closes
        if self._budget:
            self._budget.save_usage(sum(len(part) for _, parts in output.frames for part in parts))
        if self._slowdown > 1:
            output.stall_s = (self._slowdown - 1) * (time.thread_time() - start_cpu_s)
        return output

    def _get_round_deadline(self) -> float:
        return max(self.core.get_round_deadline(), self._earliest_round_time)

    def _handle_event(self, event: NetworkEvent, malformed_ids: list[int], now: float) -> None:
        connection_id = event.connection_id
        if connection_id in malformed_ids:
            return
        if isinstance(event, FrameReceived):
            try:
                message = MESSAGE_SERIALIZER.decode(event.frame)
            except DecodeError as error:
                malformed_ids.append(connection_id)
                self.core.handle_disconnected(connection_id, now, f"malformed frame: {error}")
            else:
                self.core.handle_message(connection_id, message, now)
        elif isinstance(event, Connected):
            self.core.handle_connected(connection_id, event.remote_host, now, event.remote_port, event.local_address)
        elif isinstance(event, VersionRefused):
            self.core.handle_version_refusal(connection_id, event.error, now)
        elif isinstance(event, Disconnected):
            if event.refused_host is not None:
                # The core records refusals only for connections that it knows.
                self.core.handle_connected(connection_id, event.refused_host, now)
            self.core.handle_disconnected(connection_id, now, event.refusal, event.failure)
        else:
            self.core.handle_progress(connection_id, now)

    def _poll_call(self, call: Call, now: float) -> None:
        try:
            call.result = call.poll(self.core, now)
        except StorageError:
            raise
        except PushsumError as error:
            call.error = error
