"""The rounds of the window that is open. Windows end at multiples of their length on the swarm's round counter."""

import math
from collections.abc import Callable

from pushsum.overlay.clock import Clock

# Each window costs every peer an upload, and a collection takes about this long if its owner fails.
MIN_WINDOW_ROUNDS = 6
_MAX_WINDOW_ROUNDS = 2**31


class WindowSchedule:
    def __init__(self, clock: Clock, window_s: float) -> None:
        self._clock = clock
        self._period_s = clock.period_s
        self.window_rounds = self._count_window_rounds(window_s)
        # The swarm round in which `window_rounds` last changed, and the end of the last closed window.
        self._resized_round = self._closed_round = 0
        self.reopen_window()

    @property
    def duration_s(self) -> float:
        return self.window_rounds * self._clock.period_s

    def get_open_rounds(self) -> range:
        clock, window_rounds = self._clock, self.window_rounds
        opened_round = max(self._closed_round, (clock.swarm_time - (clock.now - self._opened_at)) / clock.period_s)
        start_round = max(self._closed_round, math.floor(opened_round / window_rounds) * window_rounds)
        return range(start_round, (max(start_round, self._resized_round) // window_rounds + 1) * window_rounds)

    def reopen_window(self) -> None:
        """Make the window of the present round the open one, after a time in which the peer was not connected."""
        # A monotonic time, so that it moves with a jump of the swarm time.
        self._opened_at = self._clock.now
        # Until the peer is current, its partners may have restarted too, with a swarm time that has yet to jump.
        self._may_close_at = self._clock.now + self._clock.period_s

    def close_due_window(self, is_current: Callable[[], bool]) -> range | None:
        """If the open window has ended, open the next and return the rounds of the former."""
        clock, rounds = self._clock, self.get_open_rounds()
        if not (clock.is_due(clock.get_time(rounds.stop)) and (clock.is_due(self._may_close_at) or is_current())):
            return None
        self._opened_at, self._closed_round = clock.now, rounds.stop
        return rounds

    def apply_settings(self, window_s: float) -> None:
        """Use `window_s` and the clock's round period. The open window keeps its start, and gets a new end."""
        clock = self._clock
        self._opened_at = clock.now - (clock.now - self._opened_at) * clock.period_s / self._period_s
        self._period_s = clock.period_s
        # A longer round period can set the swarm round back.
        self._closed_round = min(self._closed_round, clock.swarm_round)
        if (window_rounds := self._count_window_rounds(window_s)) != self.window_rounds:
            self.window_rounds, self._resized_round = window_rounds, clock.swarm_round

    def _count_window_rounds(self, window_s: float) -> int:
        return max(MIN_WINDOW_ROUNDS, round(min(window_s / self._clock.period_s, _MAX_WINDOW_ROUNDS)))
