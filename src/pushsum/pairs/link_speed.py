"""Whether this peer's link is so much slower than its partners' that its halves would delay every epoch."""

import math
import statistics
from collections import deque

from pushsum.overlay.clock import Clock

_TIMED_COUNT = 4
# A link is slow if most of its last transfers took this long, and all had a rate this many times below its partners'.
_MIN_SLOW_DURATION_ROUNDS = 0.5
_SLOW_RATIO = 4
# It then counts as slow for this long, after which it is measured again.
_SLOW_ROUNDS = 60


class LinkSpeed:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # The duration in seconds and the mass's size in bytes of each recent transfer.
        self._transfers: deque[tuple[float, int]] = deque(maxlen=_TIMED_COUNT)
        self._partner_rates: deque[int] = deque(maxlen=2 * _TIMED_COUNT)
        self._slow_until = -math.inf

    @property
    def duration_s(self) -> float:
        """The median duration of the recent transfers, or 0 before the first."""
        return statistics.median([duration_s for duration_s, _ in self._transfers] or [0.0])

    @property
    def bytes_per_s(self) -> int:
        """The rate of the fastest recent transfer, which a partner has limited least. It is 0 before the first."""
        return max((int(size_bytes / duration_s) for duration_s, size_bytes in self._transfers), default=0)

    @property
    def is_slow(self) -> bool:
        return self._clock.now < self._slow_until

    def record_partner(self, bytes_per_s: int) -> None:
        if bytes_per_s:
            self._partner_rates.append(bytes_per_s)

    def record_unfinished_transfer(self, duration_s: float, size_bytes: int) -> None:
        """Record a transfer that was cancelled after `duration_s`, if that is long. The slowest outlast their epoch."""
        if duration_s > _MIN_SLOW_DURATION_ROUNDS * self._clock.period_s:
            self.record_transfer(duration_s, size_bytes)

    def record_transfer(self, duration_s: float, size_bytes: int) -> None:
        clock = self._clock
        self._transfers.append((max(duration_s, 1e-3), size_bytes))
        is_long = self.duration_s > _MIN_SLOW_DURATION_ROUNDS * clock.period_s
        is_measured = len(self._transfers) == _TIMED_COUNT and self.bytes_per_s and self._partner_rates
        if is_long and is_measured and _SLOW_RATIO * self.bytes_per_s < statistics.median(self._partner_rates):
            self._slow_until = clock.now + _SLOW_ROUNDS * clock.period_s
            self._transfers.clear()
