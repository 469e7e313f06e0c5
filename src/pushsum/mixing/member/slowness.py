"""Whether this peer is slow, from its own measurements. A slow peer owns stripes only if its group has no fast one."""

import math
from collections import deque

from pushsum.base import tuning
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.wire.configuration import Capability, GroupConfiguration

# An owner is slow if all members have lagged in two rounds that are at most this far apart.
_LAG_WINDOW_ROUNDS = 8
# An owner is slow too if it has stalled for this fraction of this many of the shortest timeouts.
_MAX_STALLED_FRACTION = 2 / 3
_STALL_WINDOW_TIMEOUTS = 8


class SlownessDetector:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._round_started_at = clock.now
        # Two samples must agree, since one pause does not make a peer slow. The first round starts at a random phase.
        self._intervals_s: deque[float] | None = None
        self._upload_durations_s = deque([0.0, 0.0], maxlen=2)
        self._lagged_at = self._slow_owner_until = -math.inf
        self._demotion_count = 0
        # The start of the present window of stalls, and `Requests.stalled_s` at that time.
        self._stall_window = -math.inf, 0.0

    @property
    def is_slow(self) -> bool:
        period_s = self._clock.period_s
        interval_s = min(self._intervals_s or (), default=self._clock.now - self._round_started_at)
        return (
            interval_s > tuning.SLOW_INTERVAL_ROUNDS * period_s
            or min(self._upload_durations_s) > tuning.SLOW_UPLOAD_ROUNDS * period_s
            or self._clock.now < self._slow_owner_until
        )

    def start_round(self) -> None:
        interval_s, self._round_started_at = self._clock.now - self._round_started_at, self._clock.now
        is_first = self._intervals_s is None
        self._intervals_s = self._intervals_s or deque(maxlen=2)
        if not is_first or interval_s > tuning.SLOW_INTERVAL_ROUNDS * self._clock.period_s:
            self._intervals_s.append(interval_s)

    def observe_upload(self, duration_s: float) -> None:
        """Record the last delivery to the fastest owner. All share this peer's link, so a slow owner has no effect."""
        self._upload_durations_s.append(duration_s)

    def observe_requests(self, connections: Connections, group: GroupConfiguration, load: float) -> None:
        """As an owner, record whether a transfer with every fast member of `group` is overdue, or it mostly stalls.

        A peer that saves no update has no other measurement of its link, and has none once it owns nothing. So the
        result expires, after a time that doubles whenever it recurs.
        """
        self._observe_stalls(connections)
        clock, fast = self._clock, (each.contact for each in group.members if each.capability is not Capability.SLOW)
        sent_times = [
            min(connection.requests.values(), default=clock.now)
            for connection in filter(None, map(connections.get_by_contact, fast))
        ]
        # A peer that is cut off has overdue transfers too, but none of them progresses.
        is_progressing = any(each.progressed_at > clock.now - clock.period_s for each in connections)
        age_s = min(clock.now - max(sent_times, default=clock.now), connections.uptime_s)
        if len(sent_times) < 2 or not is_progressing or age_s <= load * tuning.SLOW_UPLOAD_ROUNDS * clock.period_s:
            return
        if clock.now - self._lagged_at <= _LAG_WINDOW_ROUNDS * clock.period_s:
            self._demote_self()
        self._lagged_at = clock.now

    def _observe_stalls(self, connections: Connections) -> None:
        """Detect a throttled process, which answers just within every timeout and so never fails."""
        now, stalled_s = self._clock.now, connections.requests.stalled_s
        started_at, earlier_stalled_s = self._stall_window
        if now - started_at >= _STALL_WINDOW_TIMEOUTS * connections.timeouts.base_s:
            self._stall_window = now, stalled_s
            if stalled_s - earlier_stalled_s > _MAX_STALLED_FRACTION * (now - started_at):
                self._demote_self()

    def _demote_self(self) -> None:
        if not self.is_slow:
            duration_s = tuning.DEMOTION_ROUNDS * self._clock.period_s * 2**self._demotion_count
            self._slow_owner_until = self._clock.now + duration_s
            self._demotion_count += 1
