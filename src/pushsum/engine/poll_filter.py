"""Skips the polling of a stripe that has nothing to do. Most events, such as a chunk, concern at most one stripe."""

import math
from collections.abc import Callable

from pushsum.overlay.clock import Clock


class PollFilter:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # Those of the last poll, and the earliest timer that it scheduled.
        self._inputs: object = None
        self._deadline = -math.inf

    def poll_if_changed(self, inputs: object, poll: Callable[..., None], *arguments: object) -> None:
        """Call `poll` if `inputs` have changed or one of its timers is due, and at least once a round."""
        clock = self._clock
        if clock.now >= self._deadline or (inputs, clock.swarm_round) != self._inputs:
            other_deadline, clock.deadline = clock.deadline, math.inf
            poll(*arguments)
            self._inputs, self._deadline = (inputs, clock.swarm_round), clock.deadline
            clock.schedule(other_deadline)
        else:
            clock.schedule(self._deadline)
