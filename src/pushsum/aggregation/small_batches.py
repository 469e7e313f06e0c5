"""How long an owner lets too few updates wait for others that would hide them. See journal/small-sums.md."""

import math
from collections.abc import Sequence

from pushsum.accounts.sums import Lane
from pushsum.overlay.clock import Clock
from pushsum.wire.messages.offers import EntryOffer

# The authors of a full block are expected back for this long. A batch that is just full waits as long for one more.
_RETURN_ROUNDS = 3
_MAX_WAIT_ROUNDS = 6
# It does so only for an author that has kept pace for this many drafts. A slower one would set the pace of all.
_MIN_SPARE_DRAFT_COUNT = 2


class SmallBatchWait:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # The time of the last full block.
        self._written_at = -math.inf
        # How many full drafts in a row have had a further fast author without a wait for it. None before the first.
        self._spare_draft_count: int | None = None
        self._has_waited = False

    def record_wait(self, offers: Sequence[EntryOffer], min_count: int) -> None:
        """Only a trainer is held up by a wait. Plain updates that are saved meanwhile share one upload."""
        self._has_waited |= sum(each.has_update and each.kind.lane is Lane.STEP for each in offers) == min_count

    def record_draft(self, offers: Sequence[EntryOffer], min_count: int) -> None:
        if (count := sum(each.has_update and not each.is_slow for each in offers)) >= min_count:
            previous_count = _MIN_SPARE_DRAFT_COUNT - 1 if self._spare_draft_count is None else self._spare_draft_count
            self._spare_draft_count = previous_count + 1 if count > min_count and not self._has_waited else 0
        self._has_waited = False

    def record_full_block(self) -> None:
        self._written_at = self._clock.now

    def may_get_more_updates(self, offers: Sequence[EntryOffer], min_count: int, author_count: int) -> bool:
        """Return whether `offers` need more updates, which the expected authors can give, and none is stopping.

        Just `min_count` updates need one more, since each of their authors can subtract its own.
        """
        count = sum(each.has_update for each in offers)
        if not 0 < count <= min_count or any(each.is_stopping for each in offers):
            return False
        if count < min_count:
            return min_count <= author_count
        if self._spare_draft_count is None:
            # A new owner of steps has no record, and a wait would recur in every term.
            return offers[0].kind.lane is not Lane.STEP and len(offers) < author_count
        return self._spare_draft_count >= _MIN_SPARE_DRAFT_COUNT

    def compute_end(self, first_at: float, last_at: float, *, is_just_full: bool, has_full_draft: bool) -> float:
        """Return when the wait ends for offers that have arrived from `first_at` until `last_at`."""
        period_s = self._clock.period_s
        if is_just_full:
            return last_at + _RETURN_ROUNDS * period_s
        expected_until = math.inf if has_full_draft else self._written_at + _RETURN_ROUNDS * period_s
        return min(max(first_at + period_s, expected_until), first_at + _MAX_WAIT_ROUNDS * period_s)
