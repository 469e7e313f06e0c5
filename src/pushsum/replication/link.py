"""Limits how many large downloads share this peer's link, in each direction. See journal/catching-up.md.

If all shared the link, all would finish late, and none could be passed on meanwhile. A neighbor that is refused asks
another one, or this one again. For the same reason, the admitted ones start one after another.
"""

import math
from collections import deque
from collections.abc import Callable

from pushsum.base.limits import BoundedDict
from pushsum.overlay.clock import Clock
from pushsum.replication.origin_switch import OriginSwitch
from pushsum.replication.slow_sources import SlowSources
from pushsum.roster.context import Context
from pushsum.rpc.calls import Request, RequestState
from pushsum.wire.messages.shares import CallBody

_FAST_UPLOAD_COUNT = 3
# A delivery within this time shows that the earlier downloads are limited by their own links.
_PROMPT_ROUNDS = 0.6
# Without one, a further download is admitted after this time, which doubles with each.
_FIRST_PROBE_ROUNDS = 0.3
# The next reply follows after this part of the time that the last one takes at the link's measured rate. That rate is
# a lower bound, so the time is limited too.
_SPACING_RATIO, _MAX_SPACING_ROUNDS = 0.85, 0.05
# A slow peer has this many downloads in each direction. One that stalls stops counting after these times.
_SLOW_DOWNLOAD_COUNT = 2
_MAX_SLOW_UPLINK_ROUNDS, _MAX_SLOW_DOWNLINK_ROUNDS = 16.0, 1.5
# Whatever the limits, one neighbor is served in each such time, if it has been refused for that long.
_MAX_WAIT_ROUNDS = 8
_MAX_WAITING_COUNT = 1024


class Uplink:
    def __init__(self, clock: Clock, is_slow: Callable[[], bool], get_bytes_per_s: Callable[[], float] = float) -> None:
        """`get_bytes_per_s` returns the link's rate, or 0 if that is unknown."""
        self._is_slow = is_slow
        self._get_bytes_per_s = get_bytes_per_s
        self._clock = clock
        # Each with its start, oldest first.
        self._downloads: list[tuple[Request[CallBody], float]] = []
        # By peer id and stripe index, the first and the last refusal.
        self._waiting = BoundedDict[tuple[int, int], tuple[float, float]](_MAX_WAITING_COUNT)
        self._overdue_admitted_at = -math.inf
        # For each admitted download that has yet to start, the function that sends its reply, and its size.
        self._queued_replies: deque[tuple[Callable[[], None], int]] = deque()
        self._next_reply_at = -math.inf

    def try_admit(self, peer_id: int, stripe_index: int) -> bool:
        """Return whether that neighbor may download a part of that stripe now."""
        clock, key = self._clock, (peer_id, stripe_index)
        first_at, last_at = self._waiting.pop(key, (clock.now, clock.now))
        if self._has_capacity():
            return True
        max_wait_s = _MAX_WAIT_ROUNDS * clock.period_s
        first_at = first_at if clock.now < last_at + max_wait_s else clock.now
        if clock.now >= max(first_at, self._overdue_admitted_at) + max_wait_s:
            self._overdue_admitted_at = clock.now
            return True
        self._waiting.put(key, (first_at, clock.now))
        return False

    def record_download(self, request: Request[CallBody], *, is_caller_slow: bool) -> None:
        """A slow caller takes little of a fast link, so it counts only on a slow one."""
        if self._is_slow() or not is_caller_slow:
            self._downloads.append((request, self._clock.now))

    def queue_reply(self, send_reply: Callable[[], None], size_bytes: int) -> None:
        """Call `send_reply` for a recorded download, once the previous one has had the link to itself."""
        self._queued_replies.append((send_reply, size_bytes))
        self._send_due_replies()

    def advance(self) -> None:
        if self._downloads:
            cutoff = self._clock.now - _PROMPT_ROUNDS * self._clock.period_s
            prompt_starts = [start for each, start in self._downloads if each.is_delivered and start > cutoff]
            min_start = max(prompt_starts) if prompt_starts and not self._is_slow() else -math.inf
            self._downloads = [
                (each, start)
                for each, start in self._downloads
                if each.state is RequestState.PENDING or (each.state is RequestState.ANSWERED and start >= min_start)
            ]
        self._send_due_replies()

    def _send_due_replies(self) -> None:
        while self._queued_replies:
            is_busy = any(each.state is RequestState.ANSWERED for each, _ in self._downloads)
            if is_busy and not self._clock.is_due(self._next_reply_at):
                return
            send_reply, size_bytes = self._queued_replies.popleft()
            send_reply()
            spacing_s = _SPACING_RATIO * size_bytes / (self._get_bytes_per_s() or math.inf)
            self._next_reply_at = self._clock.now + min(spacing_s, _MAX_SPACING_ROUNDS * self._clock.period_s)

    def _has_capacity(self) -> bool:
        ages = [(self._clock.now - start) / self._clock.period_s for _, start in self._downloads]
        if self._is_slow():
            return sum(age < _MAX_SLOW_UPLINK_ROUNDS for age in ages) < _SLOW_DOWNLOAD_COUNT
        probe_count = len(ages) - _FAST_UPLOAD_COUNT
        return probe_count < 0 or ages[-1] >= _FIRST_PROBE_ROUNDS * 2.0 ** min(probe_count, 16)


class Downlink:
    """A slow peer's stripes take turns, so that each later one fetches all the blocks that it has missed as one sum."""

    def __init__(self, clock: Clock, is_slow: Callable[[], bool]) -> None:
        self.is_slow = is_slow
        self._clock = clock
        # By stripe index, the source's peer id and the start.
        self._downloads: dict[int, tuple[int, float]] = {}
        self._queued_indexes: list[int] = []

    def count_downloads(self, peer_id: int) -> int:
        return sum(source_id == peer_id for source_id, _ in self._downloads.values())

    def try_start(self, stripe_index: int, peer_id: int) -> bool:
        """Return whether the stripe may download from `peer_id` now. If not, it is queued until `release`."""
        clock, queue = self._clock, self._queued_indexes
        if stripe_index not in queue:
            queue.append(stripe_index)
        if self.is_slow():
            max_age_s = _MAX_SLOW_DOWNLINK_ROUNDS * clock.period_s
            active_count = sum(not clock.is_due(start + max_age_s) for _, start in self._downloads.values())
            if active_count + queue.index(stripe_index) >= _SLOW_DOWNLOAD_COUNT:
                return False
        queue.remove(stripe_index)
        self._downloads[stripe_index] = peer_id, clock.now
        return True

    def release(self, stripe_index: int) -> None:
        """End the stripe's download, or remove it from the queue."""
        if stripe_index in self._queued_indexes:
            self._queued_indexes.remove(stripe_index)
        elif self._downloads.pop(stripe_index, None) is None:
            return
        if self._queued_indexes:
            self._clock.schedule(self._clock.now)


class Link:
    """All stripes share one."""

    def __init__(self, context: Context, is_slow: Callable[[], bool]) -> None:
        self.uplink = Uplink(context.clock, is_slow, lambda: context.calls.upload_meter.load.bytes_per_s)
        self.downlink = Downlink(context.clock, is_slow)
        self.slow_sources = SlowSources(context)
        self.origin_switch = OriginSwitch(context)
