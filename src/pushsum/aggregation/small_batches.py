"""How long an owner lets too few updates wait for others that would hide them. See journal/small-sums.md."""

import math
from collections.abc import Sequence

from pushsum.overlay.clock import Clock
from pushsum.wire.messages.offers import EntryOffer

# The authors of a full block are expected back for this long. A batch that is just full waits as long for one more.
_RETURN_ROUNDS = 3
_MAX_WAIT_ROUNDS = 6


class SmallBatchWait:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # The time of the last full block, and the number of fast authors in the last draft that they have filled.
        self._written_at, self._fast_count = -math.inf, 0

    def record_draft(self, offers: Sequence[EntryOffer], min_count: int) -> None:
        if (count := sum(each.has_update and not each.is_slow for each in offers)) >= min_count:
            self._fast_count = count

    def record_full_block(self) -> None:
        self._written_at = self._clock.now

    def may_get_more_updates(
        self, offers: Sequence[EntryOffer], min_count: int, author_count: int, fast_author_count: int
    ) -> bool:
        """Return whether `offers` need more updates, which the expected authors can give, and none is stopping.

        Just `min_count` updates need one more, since each of their authors can subtract its own.
        """
        count = sum(each.has_update for each in offers)
        if not 0 < count <= min_count or any(each.is_stopping for each in offers):
            return False
        if count < min_count:
            return min_count <= author_count
        return len(offers) < max(fast_author_count, self._fast_count)

    def compute_end(self, first_at: float, last_at: float, *, is_just_full: bool, has_full_draft: bool) -> float:
        """Return when the wait ends for offers that have arrived from `first_at` until `last_at`."""
        period_s = self._clock.period_s
        if is_just_full:
            return last_at + _RETURN_ROUNDS * period_s
        expected_until = math.inf if has_full_draft else self._written_at + _RETURN_ROUNDS * period_s
        return min(max(first_at + period_s, expected_until), first_at + _MAX_WAIT_ROUNDS * period_s)
