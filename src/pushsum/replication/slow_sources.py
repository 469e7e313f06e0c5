"""Which neighbors this peer should not download from while a fast one can serve it. See journal/slow-links.md."""

import math

from pushsum.base.limits import BoundedDict
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor
from pushsum.rpc.calls import Call
from pushsum.rpc.link_meter import SLOW_RATIO
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.shares import CallBody

# A download is reviewed at this interval, and is not replaced if it will end within one.
_REVIEW_ROUNDS, _MIN_REVIEW_S = 0.25, 0.5
# A peer that has not measured its own link tries another source after this time, which doubles with each attempt.
_UNCOMPARED_ROUNDS = 1
# A download is prompt if it takes fewer review intervals than this.
_PROMPT_REVIEW_COUNT = 2
# The longest wait for a reply is then about as long as the retention.
_MAX_UNANSWERED_COUNT, _RETENTION_ROUNDS = 7, 30
_MAX_SOURCE_COUNT = 64


class SlowSources:
    """All stripes share one. A source is slow by its own report, or because a download from it was."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # By peer id, until when it counts as slow.
        self._slow_until = BoundedDict[int, float](_MAX_SOURCE_COUNT)
        # The sources that were replaced before their reply had arrived, since the last prompt download.
        self._unanswered_count = 0

    @property
    def review_interval_s(self) -> float:
        interval_s = max(_REVIEW_ROUNDS * self._context.clock.period_s, _MIN_REVIEW_S)
        return interval_s * self._context.connections.requests.overload_factor

    def is_slow(self, neighbor: Neighbor) -> bool:
        if neighbor.capability is Capability.SLOW or self._was_slow(neighbor.contact.peer_id):
            return True
        relay = self._context.connections.find_carrier(neighbor.connection) if neighbor.connection.is_relayed else None
        return relay is not None and (relay.is_full or self._was_slow(relay.contact.peer_id))

    def can_replace(self, call: Call[CallBody], neighbor: Neighbor) -> bool:
        """Return whether `neighbor` is fast, and has no relay whose link the reply to `call` crosses too."""
        connections = self._context.connections
        if (
            self.is_slow(neighbor)
            or (current := connections.get_by_peer_id(call.contact.peer_id)) is neighbor.connection
        ):
            return False
        if current is None or not neighbor.connection.is_relayed:
            return True
        return connections.find_carrier(neighbor.connection) not in (current, connections.find_carrier(current))

    def should_replace(self, call: Call[CallBody], *, has_reported_slow: bool) -> bool:
        """Return whether another source would probably deliver the rest of the reply to `call` sooner."""
        clock, calls, peer_id = self._context.clock, self._context.calls, call.contact.peer_id
        progress = calls.get_progress(call)
        if progress is None or progress.remaining_s < self.review_interval_s:
            return False
        if has_reported_slow:
            return True
        # An inline reply shows no progress, and crosses this peer's link even if its call is cancelled.
        if not progress.bytes_per_s and progress.duration_s < self.review_interval_s * (2**self._unanswered_count - 1):
            return False
        if self._was_slow(peer_id):
            is_slow = True
        elif (load := calls.download_meter.load).bytes_per_s:
            is_slow = load.bytes_per_s >= SLOW_RATIO * progress.bytes_per_s * load.partner_count
        else:
            attempt_count = sum(map(self._was_slow, self._slow_until))
            is_slow = progress.duration_s >= _UNCOMPARED_ROUNDS * 2**attempt_count * clock.period_s
        if is_slow and not self._was_slow(peer_id):
            self._slow_until.put(peer_id, clock.now + _RETENTION_ROUNDS * clock.period_s)
        if is_slow and not progress.bytes_per_s:
            self._unanswered_count = min(self._unanswered_count + 1, _MAX_UNANSWERED_COUNT)
        return is_slow

    def record_download(self, duration_s: float) -> None:
        """Wait for a reply about as long as twice `duration_s`, at most.

        A prompt download shows that the replaced sources were slow, and not this peer's link.
        """
        review_count = duration_s / self.review_interval_s
        max_count = 0 if review_count < _PROMPT_REVIEW_COUNT else math.ceil(math.log2(2 * review_count + 1))
        self._unanswered_count = min(self._unanswered_count, max_count)

    def _was_slow(self, peer_id: int) -> bool:
        return self._context.clock.now < self._slow_until.get(peer_id, -math.inf)
