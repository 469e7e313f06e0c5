"""What a real peer adds to a saved batch before it sends: frames, its budget's usage, and a slow device's delay.

Nothing here touches the event loop, so it can run in a worker thread.
"""

import math
import time
from dataclasses import dataclass

from pushsum.base.arrays import Buffer
from pushsum.base.phases import Throttle
from pushsum.core.share_core import ShareCore
from pushsum.network.events import NetworkEvent
from pushsum.peer.batch import BatchOutput, BatchProcessor, Call
from pushsum.peer.budget_tracker import BudgetTracker
from pushsum.wire.messages import MESSAGE_SERIALIZER


@dataclass(frozen=True, slots=True)
class EncodedBatch:
    output: BatchOutput
    # The encoding of `output.sends`.
    frames: list[tuple[int, list[Buffer]]]
    # Emulated compute time of a slow device, which passes before any output is performed.
    stall_s: float


class BatchEncoder:
    """Runs the batches of `processor` within `budget`, on a device that computes `slowdown` times slower."""

    def __init__(self, processor: BatchProcessor[ShareCore], slowdown: float, budget: BudgetTracker | None) -> None:
        self.core = processor.core
        self._processor = processor
        self._slowdown = slowdown
        self._budget = budget

    @property
    def needs_batch_for_reads(self) -> bool:
        """Whether the core can be outdated before its deadline, since it has yet to advance or to be throttled."""
        return self._processor.has_written or self._budget is not None

    def get_deadline(self) -> float:
        """Return the latest time at which to run the next batch."""
        resume_time = self._budget.schedule.compute_resume_time() if self._budget else math.inf
        return min(self._processor.get_deadline(), resume_time)

    def run_batch(self, events: list[NetworkEvent], calls: list[Call], bytes_sent: int, now: float) -> EncodedBatch:
        """Return the encoded output of `BatchProcessor.process_batch`, once the budget's file counts its frames."""
        start_cpu_s = time.thread_time() if self._slowdown > 1 else 0.0
        throttle = self._budget.schedule.update_throttle(now) if self._budget else Throttle.NONE
        output = self._processor.process_batch(events, calls, throttle, bytes_sent, now)
        # A message that goes to several peers is encoded once.
        messages = {id(message): message for _, message in output.sends}
        encodings = {key: MESSAGE_SERIALIZER.encode(message) for key, message in messages.items()}
        frames = [(connection_id, encodings[id(message)]) for connection_id, message in output.sends]
        if self._budget:
            self._budget.measure_updates(self.core.node)
            self._budget.save_usage(sum(len(part) for _, parts in frames for part in parts))
            self._budget.update_schedule(self.core.schema, self.core.settings)
        stall_s = (self._slowdown - 1) * (time.thread_time() - start_cpu_s) if self._slowdown > 1 else 0.0
        return EncodedBatch(output, frames, stall_s)
