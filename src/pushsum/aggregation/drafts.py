"""The collections of one block. Each block costs every peer a download, so their sums are added in memory first."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from pushsum.accounts.sums import Sum
from pushsum.aggregation.tasks import SumTask
from pushsum.base.contacts import Contact
from pushsum.overlay.clock import Clock
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import BatchPlan

# Once most authors are summed, their block waits for the others for this fraction of the time that they have taken.
_WAIT_FRACTION = 0.5
# It waits at least this long after it took its last offers, or this long for slow authors, which may only be starved.
_MIN_WAIT_ROUNDS, _MIN_SLOW_WAIT_ROUNDS = 2.75, 0.1


class _FinishedTask:
    """Stands in for a task whose sum is in the draft's total. The task itself has several stripes of float64."""

    result = None

    def cancel(self) -> None:
        pass


@dataclass(frozen=True, slots=True)
class OpenCollection:
    collection: Collection
    task: SumTask
    offers: Sequence[EntryOffer]
    # Empty for an epoch in pairs.
    batches: Sequence[BatchPlan]
    holders: tuple[Contact, ...]
    is_slow: bool
    started_at: float
    # How many earlier collections of the block have lost these offers.
    retry_count: int = 0


@dataclass(eq=False, slots=True)
class BlockDraft:
    # The first one. The others differ only in their id and their rules for stragglers.
    collection: Collection
    # That of its offers, which has no projection.
    offer_kind: UploadKind
    is_slow: bool
    opened_at: float
    # Later offers may join it until then. It is -inf once it has taken the last.
    closes_at: float = -math.inf
    # When it last took new offers.
    extended_at: float = -math.inf
    running: list[OpenCollection] = field(default_factory=list)
    # Those that `total` has the sums of.
    finished: list[OpenCollection] = field(default_factory=list)
    total: Sum = field(default_factory=Sum)
    # The authors whose next offers must wait for its block.
    author_ids: set[int] = field(default_factory=set)
    # When `total` is written even if collections are running.
    write_at: float = math.inf
    # Whether one batch of offers stays pending until the next block, to hide the steps that miss this one.
    has_reserve: bool = False

    @property
    def is_open(self) -> bool:
        return self.closes_at > -math.inf

    def add_sum(self, collection: OpenCollection, result: Sum, clock: Clock) -> bool:
        """Finish `collection`, and return False if its `result` is dropped, since two copies of a disk have offered."""
        self.running = [each for each in self.running if each is not collection]
        if result.manifest.overlaps(self.total.manifest):
            return False
        self.total = self.total + result if self.finished else result
        self.finished.append(replace(collection, task=_FinishedTask()))
        if result.manifest and any(each.is_stopping for each in collection.offers):
            self.write_at = min(self.write_at, clock.now + clock.period_s / 2)
        elif self.total.manifest and _count_offers(self.finished) > _count_offers(self.running):
            self._limit_wait(clock, self.extended_at + _MIN_WAIT_ROUNDS * clock.period_s)
        return True

    def is_due(self, clock: Clock) -> bool:
        """Return whether `take_block` must follow."""
        if self.is_open:
            return clock.is_due(self.write_at)
        if self.total.manifest and all(each.is_slow for each in self.running):
            self._limit_wait(clock, clock.now + _MIN_SLOW_WAIT_ROUNDS * clock.period_s)
        return not self.running or clock.is_due(self.write_at)

    def take_block(self) -> tuple[OpenCollection, Sum]:
        """Return the last finished collection, under the id of the first, and the sum of all. The rest go on."""
        last, total = self.finished[-1], self.total
        # Holders have the block's mass only if it is that of their collection.
        holders = last.holders if len(self.finished) == 1 else ()
        self.finished, self.total, self.write_at, self.closes_at = [], Sum(), math.inf, -math.inf
        self.is_slow = self.is_slow or (bool(self.running) and all(each.is_slow for each in self.running))
        return replace(last, collection=self.collection, holders=holders), total

    def _limit_wait(self, clock: Clock, min_time: float) -> None:
        self.write_at = min(self.write_at, max(min_time, clock.now + _WAIT_FRACTION * (clock.now - self.opened_at)))


def _count_offers(collections: Sequence[OpenCollection]) -> int:
    return sum(len(each.offers) for each in collections)
