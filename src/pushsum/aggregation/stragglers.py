"""Decides when a batch, a subtree or a holder goes on without its last callees.

Lateness is relative to the other callees, so a silent peer, a starved one and one on a slow link are treated alike, and
nobody is late if all are slow. Each level waits longer than the one below it, which therefore drops its straggler
first. A wrong guess costs only time: the authors below that callee join a later batch. See journal/block-drafts.md.
"""

import math

from pushsum.aggregation import plan
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Collection

# The wait after half of the callees have answered, over the time that they took. It grows to the second value as the
# straggler timeout grows to a base timeout: on full links, equal subtrees differ by a factor of 2, and a retry is slow.
_MIN_ELAPSED_RATIO, _MAX_ELAPSED_RATIO = 0.75, 3.0
# What it grows by is at most this, so that a straggler delays the others by under 4 rounds.
_MAX_EXTENSION_ROUNDS = 1.5
# The straggler timeout of a live member grows to at most this many base timeouts.
_MAX_LIVE_TIMEOUTS = 2.25
# What each level adds to that wait, in base timeouts.
_LEVEL_TIMEOUTS = 1 / 16


def count_levels(batch_count: int) -> int:
    """Return the number of levels that add the sums of `batch_count` batches."""
    return max(1, math.ceil(math.log(max(1, batch_count), plan.FAN_IN)))


class StragglerWatch:
    """Watches calls that start now. The calls to the members of a batch have the `level` 0."""

    def __init__(self, context: Context, collection: Collection, level: int) -> None:
        self._context = context
        self._timeout_s = collection.straggler_timeout_s
        self._level = level
        self._started_at = context.clock.now
        self._deadline: float | None = None

    def is_overdue(self, answered_count: int, pending_count: int, *, is_alive: bool = False) -> bool:
        """Return whether `pending_count` calls are late, if `answered_count` similar ones have been answered.

        If one of their callees `is_alive`, the straggler timeout grows by a base timeout, since a few dropped
        members may lack a full batch. If the level above drops them all first, they have one.
        """
        clock, connections = self._context.clock, self._context.connections
        if self._timeout_s is None or not pending_count:
            return False
        base_s = connections.timeouts.base_s
        level_s = _LEVEL_TIMEOUTS * base_s
        if self._deadline is None:
            if answered_count < pending_count:
                return False
            elapsed_s, fraction = clock.now - self._started_at, min(1.0, self._timeout_s / base_s)
            extension_s = fraction * (_MAX_ELAPSED_RATIO - _MIN_ELAPSED_RATIO) * elapsed_s
            wait_s = _MIN_ELAPSED_RATIO * elapsed_s + min(extension_s, _MAX_EXTENSION_ROUNDS * clock.period_s)
            self._deadline = clock.now + wait_s + self._timeout_s + self._level * level_s
        deadline = self._deadline + is_alive * min(max(0.0, _MAX_LIVE_TIMEOUTS * base_s - self._timeout_s), base_s)
        # After a pause of this peer, replies may be waiting in its sockets.
        return clock.is_due(max(deadline, clock.now - connections.requests.uptime_s + level_s))

    def raise_level(self) -> None:
        """Watch calls of the next level, which have started at the same time."""
        self._level, self._deadline = self._level + 1, None
