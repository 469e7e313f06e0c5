"""The swarm clock, and how long ago this peer last mixed.

The clock runs on local monotonic time and jumps forward to any partner's. A peer that was off therefore learns
from its partners how long it was away, a swarm that restarts as a whole loses no time, and no wall clock is read.
"""

from pushsum.protocol.context import Context

# A returning peer's age starts between these multiples of the staleness limit, and each received share halves it.
_MIN_AGE_FACTOR = 3
_MAX_AGE_FACTOR = 8


class SwarmClock:
    def __init__(self, context: Context) -> None:
        self._context = context
        saved = context.state.profile
        self._offset = saved.clock - context.now
        self.origin = saved.clock_origin
        self._mixed_at = saved.mixed_at
        self._newest_partner_mixed_at = 0.0
        self.has_heard_partner = False
        self._is_catching_up = False
        self._heard_at = self.mixed_at
        # When this peer last heard a partner after more than the staleness limit without one.
        self._returned_at = -float("inf")

    @property
    def time(self) -> float:
        return self._context.now + self._offset

    @property
    def round_index(self) -> int:
        return int((self.time - (self.origin or 0.0)) / self._context.period_s)

    @property
    def mixed_at(self) -> float:
        """A peer that has met nobody is as fresh as it can be."""
        return self.time if self._mixed_at is None else self._mixed_at

    @property
    def age_rounds(self) -> float:
        return (self.time - self.mixed_at) / self._context.period_s

    @property
    def is_stale(self) -> bool:
        return self.is_too_old(self.mixed_at, self._newest_partner_mixed_at)

    def is_too_old(self, mixed_at: float, reference_mixed_at: float) -> bool:
        return reference_mixed_at - mixed_at > self._limit_s

    def get_saved_mixed_at(self) -> float | None:
        return self._mixed_at

    def observe(self, partner_time: float, partner_mixed_at: float) -> None:
        jump = max(0.0, partner_time - self.time)
        self._offset += jump
        self.has_heard_partner = True
        if self.origin is None:
            self.origin, self._mixed_at = jump, self.time
        if self.is_too_old(self._heard_at, self.time):
            self._returned_at = self.time
        self._heard_at = self.time
        self._newest_partner_mixed_at = max(self._newest_partner_mixed_at, partner_mixed_at)

    def record_mix(self, partner_mixed_at: float, *, replaces_estimate: bool) -> None:
        """Note that the estimate has mixed with, or been found equal to, a partner's."""
        # Only a peer that has just returned needs several fresh shares. Without that bound, a light fresh peer could
        # keep all heavy ones stale for ever, since it takes too little from them to have shares to give.
        if not self.is_stale or self.is_too_old(self._returned_at, self.time):
            self._mixed_at, self._is_catching_up = self.time, False
        elif not self.is_too_old(partner_mixed_at, self._newest_partner_mixed_at):
            age_s = min(self.time - self.mixed_at, _MAX_AGE_FACTOR * self._limit_s)
            # A peer just past the limit would be fresh after one share, with most of its estimate still old.
            if not self._is_catching_up:
                age_s, self._is_catching_up = max(age_s, _MIN_AGE_FACTOR * self._limit_s), True
            self._mixed_at = self.time - (0.0 if replaces_estimate else age_s / 2)

    @property
    def _limit_s(self) -> float:
        return self._context.settings.staleness_limit_rounds * self._context.period_s
