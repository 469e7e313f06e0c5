"""The core's time and its one timer.

`now` is the driver's monotonic time, which must include device sleep. The swarm time jumps forward to any partner's,
and aligns rounds. The local time dates estimates and records, and also counts the time that the peer was off: by the
wall clock, or by its first partners' swarm time if that shows more. A wall clock that has gone back by a round or more
leaves the downtime unknown, so all that the peer has saved counts as stale.
"""

import math

from pushsum.base import tuning
from pushsum.base.saved_clock import SavedClock
from pushsum.settings import SwarmSettings

# A wall clock that is wrong by years must not move `round_index` by as much.
_MAX_COUNTED_DOWNTIME_S = 86400.0


class Clock:
    def __init__(self, saved: SavedClock, settings: SwarmSettings, now: float, wall_time: float) -> None:
        self.now = now
        # No timer is due before this. Every component schedules its timers again in each `advance`.
        self.deadline = now
        self.period_s = saved.period_s or settings.round_period_s
        self._round_offset = saved.round_offset
        # The local time of the last mix.
        self.mixed_at = saved.mixed_at
        self._wall_offset = wall_time - now
        self._swarm_offset = saved.swarm_time - now
        self._running_offset = saved.local_time - now
        self._downtime_s = 0.0
        self._saved_swarm_offset = self._swarm_offset
        # Jumps of the swarm time count as downtime until then. The first partner may have been off as well.
        self._catch_up_until = -math.inf if saved.wall_time is None else math.inf
        # The latest swarm round that a partner has reported, and the value of `now` at which this clock had it.
        self._confirmed = saved.swarm_time / self.period_s, now
        # The round period of a partner with later settings, and its swarm time minus `now`.
        self._other_period: tuple[float, float] | None = None
        self.apply_settings(settings)
        if saved.wall_time is not None:
            downtime_s = wall_time - saved.wall_time
            self._count_downtime(downtime_s if downtime_s > -self.period_s else self.staleness_limit_s + self.period_s)

    @property
    def swarm_time(self) -> float:
        return self.now + self._swarm_offset

    @property
    def wall_time(self) -> float:
        return self.now + self._wall_offset

    @property
    def local_time(self) -> float:
        return self.now + self._running_offset + self._downtime_s

    @property
    def round_slack_s(self) -> float:
        """How long the start of a round may wait for another event, with which it then shares a batch."""
        return self.poll_s

    @property
    def poll_s(self) -> float:
        """The interval of asking for, or reporting, a state that is changing."""
        return 2 * self.retry_s

    @property
    def failure_retry_s(self) -> float:
        """The shortest pause before repeating an attempt that has failed."""
        return 4 * self.retry_s

    @property
    def swarm_round(self) -> int:
        # The tolerance keeps a timer that was set for the start of a round from rounding to the one before.
        return math.floor(self.swarm_time / self.period_s + 1e-6)

    @property
    def round_index(self) -> int:
        return self.to_round_index(self.local_time)

    @property
    def is_stale(self) -> bool:
        """Whether the estimate has mixed, but not within the staleness limit."""
        return self.mixed_at is not None and not self.is_recent(self.mixed_at)

    def apply_settings(self, settings: SwarmSettings) -> None:
        """Use the round period of `settings`, and rescale the swarm time so that both round counters continue."""
        period_s = settings.round_period_s
        missed_rounds = self._count_missed_rounds(period_s)
        jump_s = self.swarm_time * (period_s / self.period_s - 1) - self._count_excess_rounds(period_s) * period_s
        self._swarm_offset += jump_s
        self._saved_swarm_offset += jump_s
        # The swarm may have had a shorter period since the last mix. A longer one must not set `round_index` back.
        changed_at = self.mixed_at if self.mixed_at is not None and period_s < self.period_s else self.local_time
        self._round_offset += changed_at * (1 / self.period_s - 1 / period_s)
        counted_rounds = (self.local_time - changed_at) * (1 / period_s - 1 / self.period_s)
        self._round_offset += max(0.0, missed_rounds - counted_rounds)
        if period_s != self.period_s:
            self._confirmed, self._other_period = (self.swarm_time / period_s, self.now), None
        self.period_s = period_s
        self.retry_s = min(tuning.RETRY_ROUNDS * period_s, tuning.MAX_RETRY_S)
        self.staleness_limit_s = settings.staleness_limit_rounds * period_s

    def to_round_index(self, local_time: float) -> int:
        return math.floor(local_time / self.period_s + self._round_offset)

    def get_time(self, swarm_round: float) -> float:
        """Return the value of `now` at a point on the swarm's round counter."""
        return swarm_round * self.period_s - self._swarm_offset

    def to_swarm_time(self, local_time: float) -> float:
        return local_time + self.swarm_time - self.local_time

    def is_recent(self, local_time: float | None) -> bool:
        return local_time is not None and self.local_time - local_time <= self.staleness_limit_s

    def observe(self, partner_swarm_time: float) -> None:
        jump_s = max(0.0, partner_swarm_time - self.swarm_time)
        self._swarm_offset += jump_s
        if (partner_round := partner_swarm_time / self.period_s) > self._confirmed[0]:
            self._confirmed = partner_round, self.get_time(partner_round)
        if self.now <= self._catch_up_until:
            self._catch_up_until = min(self._catch_up_until, self.now + tuning.DOWNTIME_CHECK_ROUNDS * self.period_s)
            self._count_downtime(self._swarm_offset - self._saved_swarm_offset)

    def observe_other_period(self, partner_swarm_time: float, period_s: float) -> None:
        """Record the swarm time of a partner whose later settings have the round period `period_s`."""
        self._other_period = period_s, partner_swarm_time - self.now

    def record_mix(self, local_time: float) -> None:
        """Record that the estimate had all that the swarm had settled at `local_time`."""
        # An estimate never goes back, but the first heartbeat of a run may be older than the last of the run before.
        self.mixed_at = max(local_time, self.mixed_at or 0.0)

    def set_time(self, now: float) -> float:
        """Move to `now`. Return how late that is for the timer, which is positive if the peer has stalled."""
        stall_s, self.now = now - max(self.now, self.deadline), now
        return stall_s

    def clear_timer(self) -> None:
        self.deadline = math.inf

    def schedule(self, deadline: float) -> None:
        if deadline < self.deadline:
            self.deadline = deadline

    def is_due(self, deadline: float, slack_s: float = 0.0) -> bool:
        """Return whether `deadline` has passed. If not, schedule the timer for `slack_s` after it.

        Slack saves a wake-up whenever another event comes in that time.
        """
        if self.now >= deadline:
            return True
        self.schedule(deadline + slack_s)
        return False

    def build_record(self) -> SavedClock:
        return SavedClock(
            self.swarm_time,
            self.local_time,
            self.wall_time,
            self.mixed_at,
            self.period_s,
            self._round_offset,
        )

    def _count_excess_rounds(self, period_s: float) -> float:
        """Return the rounds that this peer has counted without a partner, after the swarm changed to `period_s`."""
        if period_s <= self.period_s or self._other_period is None or self._other_period[0] != period_s:
            return 0.0
        partner_round, (confirmed_round, confirmed_at) = (self.now + self._other_period[1]) / period_s, self._confirmed
        # A new or restarted partner has yet to learn the swarm time.
        if partner_round < confirmed_round - 1:
            return 0.0
        min_round = confirmed_round + (self.now - confirmed_at) / period_s
        return max(0.0, self.swarm_time / self.period_s - max(partner_round, min_round))

    def _count_missed_rounds(self, period_s: float) -> float:
        """Return how many more rounds the swarm has had than this peer, since it changed to the shorter `period_s`."""
        other = self._other_period
        if period_s >= self.period_s or self.mixed_at is None or other is None or other[0] != period_s:
            return 0.0
        swarm_offset = max(self._swarm_offset, self._saved_swarm_offset + self._downtime_s)
        return (self.now + other[1]) / period_s - (self.now + swarm_offset) / self.period_s

    def _count_downtime(self, downtime_s: float) -> None:
        limit_s = max(_MAX_COUNTED_DOWNTIME_S, 2 * self.staleness_limit_s)
        self._downtime_s = max(self._downtime_s, min(downtime_s, limit_s))
