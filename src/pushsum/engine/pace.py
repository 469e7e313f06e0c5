"""Whether this peer is slow. A slow peer uploads in batches of slow peers, and adds no sums for others."""

import math

from pushsum.overlay.clock import Clock
from pushsum.roster.context import Context
from pushsum.rpc.calls import Request
from pushsum.wire.messages.shares import CallBody

# A peer is slow if its driver starts rounds this many periods apart, or its transfers take that long.
_SLOW_ROUNDS = 2.5
# One download of this length suffices if most partners answer late too.
_VERY_SLOW_ROUNDS = 8
# A peer is throttled if this many rounds in a row have each taken this many periods.
_LATE_ROUND_COUNT, _LATE_ROUNDS = 6, 1.5
_MAX_TIMED_UPLOAD_COUNT = 16
_DURATION_RETENTION_ROUNDS = 16


class _Durations:
    """The last transfers in one direction with two partners. A single long one may be the partner's fault."""

    def __init__(self, clock: Clock, min_count: int) -> None:
        self._clock = clock
        self._min_count = min_count
        # By peer id, the start and the end.
        self._times: dict[int, tuple[float, float]] = {}
        self.shortest_s = 0.0

    def record_transfer(self, peer_id: int, started_at: float) -> None:
        now, cutoff = self._clock.now, started_at - _DURATION_RETENTION_ROUNDS * self._clock.period_s
        others = [(key, times) for key, times in self._times.items() if key != peer_id and times[1] > cutoff]
        self._times = dict([*others[-1:], (peer_id, (started_at, now))])
        durations = [end - start for start, end in self._times.values()]
        # Too few transfers cannot show that the link is slow, but they can confirm it.
        self.shortest_s = min(durations if len(durations) >= self._min_count else [*durations, self.shortest_s])


class Pace:
    def __init__(self, context: Context) -> None:
        self._clock, self._requests = context.clock, context.connections.requests
        self._round_started_at = context.clock.now
        # The last two intervals between rounds. A single long one was a pause.
        self._round_intervals_s = (math.inf, 0.0)
        self._late_round_count = 0
        # Uploads in transit, each with its start.
        self._uploads: list[tuple[Request[CallBody], float]] = []
        self._upload_durations = _Durations(context.clock, 1)
        self._download_durations = _Durations(context.clock, 2)

    @property
    def is_slow(self) -> bool:
        transfer_s = max(self._upload_durations.shortest_s, self._download_durations.shortest_s)
        return max(min(self._round_intervals_s), transfer_s) > _SLOW_ROUNDS * self._clock.period_s

    @property
    def is_throttled(self) -> bool:
        """Whether the process is paused much of the time, although never for long enough to be slow."""
        return self._late_round_count >= _LATE_ROUND_COUNT

    def start_round(self) -> None:
        interval_s = self._clock.now - self._round_started_at
        self._round_intervals_s = self._round_intervals_s[1], interval_s
        self._late_round_count = self._late_round_count + 1 if interval_s > _LATE_ROUNDS * self._clock.period_s else 0
        self._round_started_at = self._clock.now

    def record_upload(self, request: Request[CallBody]) -> None:
        self._uploads = [*self._uploads, (request, self._clock.now)][-_MAX_TIMED_UPLOAD_COUNT:]

    def record_download(self, peer_id: int, duration_s: float) -> None:
        self._download_durations.record_transfer(peer_id, self._clock.now - duration_s)
        if duration_s > _VERY_SLOW_ROUNDS * self._clock.period_s and self._requests.overload_factor > 1:
            self._download_durations.shortest_s = duration_s

    def advance(self) -> None:
        # A fast peer's driver starts a due round before each `advance`, so only a slow peer gets here without one.
        if (waited_s := self._clock.now - self._round_started_at) > _SLOW_ROUNDS * self._clock.period_s:
            self._round_intervals_s = waited_s, waited_s
        for request, started_at in self._uploads:
            if request.is_delivered:
                self._upload_durations.record_transfer(request.sender.peer_id, started_at)
        self._uploads = [each for each in self._uploads if not (each[0].is_delivered or each[0].is_abandoned)]
