"""Limits a member to one update of each stripe in each of its own rounds, which is a turn. A slow peer has fewer."""

import math
from collections import deque

from pushsum.base import tuning
from pushsum.overlay.clock import Clock


class UploadTurns:
    def __init__(self, clock: Clock, stripe_count: int) -> None:
        self._clock = clock
        self._stripe_count = stripe_count
        # The stripes that have not been uploaded in this turn.
        self._remaining = set(range(stripe_count))
        self._ends_at = clock.now + tuning.UPLOAD_TURN_ROUNDS * clock.period_s
        self._turn_index = 0
        # The last two turns in which an update was saved.
        self._update_turns = deque([-math.inf, -math.inf], maxlen=2)

    @property
    def is_open(self) -> bool:
        return self._clock.now < self._ends_at

    @property
    def expects_update(self) -> bool:
        """Whether the last two updates were recent and close enough to expect another soon."""
        previous, last = self._update_turns
        return self._turn_index - last <= tuning.STREAMING_ROUNDS and last - previous <= tuning.STREAMING_ROUNDS

    def select_remaining(self, indexes: set[int]) -> set[int]:
        """Return those stripes of `indexes` that have not used this turn."""
        return indexes & self._remaining

    def start_turn(self) -> None:
        self._turn_index += 1
        self.renew_turn(*range(self._stripe_count))

    def renew_turn(self, *indexes: int) -> None:
        """Restart the turn's timeout, and let the stripes `indexes` use it again."""
        self._remaining.update(indexes)
        self._ends_at = self._clock.now + tuning.UPLOAD_TURN_ROUNDS * self._clock.period_s

    def use_turn(self, index: int) -> None:
        self._remaining.discard(index)

    def record_update(self) -> None:
        if self._update_turns[-1] != self._turn_index:
            self._update_turns.append(self._turn_index)
