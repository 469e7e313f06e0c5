"""Whether this peer is slow, from its own measurements. A slow peer owns stripes only if its group has no fast one."""

from collections import deque

from pushsum.base import tuning
from pushsum.overlay.clock import Clock


class SlownessDetector:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._round_started_at = clock.now
        # Two samples must agree, since one pause does not make a peer slow. The first round starts at a random phase.
        self._intervals_s: deque[float] | None = None
        self._upload_durations_s = deque([0.0, 0.0], maxlen=2)

    @property
    def is_slow(self) -> bool:
        period_s = self._clock.period_s
        interval_s = min(self._intervals_s or (), default=self._clock.now - self._round_started_at)
        return (
            interval_s > tuning.SLOW_INTERVAL_ROUNDS * period_s
            or min(self._upload_durations_s) > tuning.SLOW_UPLOAD_ROUNDS * period_s
        )

    def start_round(self) -> None:
        interval_s, self._round_started_at = self._clock.now - self._round_started_at, self._clock.now
        is_first = self._intervals_s is None
        self._intervals_s = self._intervals_s or deque(maxlen=2)
        if not is_first or interval_s > tuning.SLOW_INTERVAL_ROUNDS * self._clock.period_s:
            self._intervals_s.append(interval_s)

    def observe_upload(self, duration_s: float) -> None:
        """Record the fastest delivery of a turn. They share this peer's link, so a slow owner does not affect it."""
        self._upload_durations_s.append(duration_s)
