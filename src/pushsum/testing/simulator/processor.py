"""Simulated processor time, so that a peer, or a machine with many peers, can be overloaded."""

from collections.abc import Callable
from dataclasses import dataclass

from pushsum.testing.simulator.scheduler import Scheduler

# The assumed costs, in messages, of a handshake for each end and of a wake-up.
HANDSHAKE_COST = 20
BATCH_COST = 2
# The core is divided anew after this much of a task.
_SLICE_COST = 16


@dataclass(slots=True)
class Processor:
    """One core, which the nodes that have work share equally."""

    # The time to send or receive one message on the idle core.
    message_s: float
    running_count: int = 0
    # The work that it has done, in messages.
    total_cost: int = 0

    def run_task(self, scheduler: Scheduler, cost: int, on_finished: Callable[[], object]) -> None:
        """Call `on_finished` after the time for `cost` messages."""
        self.running_count += 1
        self.total_cost += min(cost, _SLICE_COST)
        duration_s = min(cost, _SLICE_COST) * self.message_s * self.running_count
        scheduler.call_later(duration_s, self._finish_slice, scheduler, cost - _SLICE_COST, on_finished)

    def _finish_slice(self, scheduler: Scheduler, remaining_cost: int, on_finished: Callable[[], object]) -> None:
        self.running_count -= 1
        if remaining_cost > 0:
            self.run_task(scheduler, remaining_cost, on_finished)
        else:
            on_finished()
