"""Whether a peer will probably save another training step. Owners keep a small batch waiting for such steps."""

import math
from collections import deque

from pushsum.base import tuning
from pushsum.overlay.clock import Clock

_INTERVAL_COUNT = 4


class StepForecast:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._stepped_at = clock.now
        self._intervals_s: deque[float] = deque(maxlen=_INTERVAL_COUNT)
        self._expected_until = -math.inf

    @property
    def expects_step(self) -> bool:
        return self._clock.now < self._expected_until

    def record_step(self, duration_s: float, *, is_slow: bool) -> None:
        """Note a step that was trained for at most `duration_s`. Any longer time before it was idle."""
        clock = self._clock
        interval_s = clock.now - self._stepped_at
        # The time since the start of mixing, or a long pause, is used only while no interval is known.
        if self._expected_until > -math.inf and interval_s <= clock.staleness_limit_s:
            self._intervals_s.append(interval_s)
        interval_s = max(self._intervals_s, default=min(interval_s, duration_s))
        self._stepped_at = clock.now
        min_duration_s = clock.staleness_limit_s if is_slow else tuning.MIN_STEP_EXPECTATION_ROUNDS * clock.period_s
        self._expected_until = clock.now + max(min_duration_s, tuning.STEP_INTERVAL_FACTOR * interval_s)
