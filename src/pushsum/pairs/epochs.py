"""The owner's side of an epoch: it names the epoch in its heartbeat, and decides when its own share becomes the block.

| The owner's share | Is settled |
|---|---|
| has every author that has offered, and all its terms whole | at once |
| agrees with several partners in a row | once it has every author, or the epoch is closed to authors |
| agrees within the tolerance | likewise, after `_TARGET_ROUNDS` or if an author is stopping |
| agrees roughly | likewise, if entries wait for the next epoch |
| is still changing | after `_MAX_ROUNDS`, or when the owner has no partners |

Settling is safe at any time. An early block only leaves more for the next epoch. The entries of stopping authors
are collected in a tree too, which is their handover.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from itertools import islice

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Lane, Sum
from pushsum.accounts.version import Version
from pushsum.base.limits import BoundedDict
from pushsum.pairs.precision import Grid, get_precision
from pushsum.pairs.share import Share
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.pairs import MAX_EXCLUDED_COUNT, Epoch

# Each epoch spends its first exchanges on spreading the terms, so one long epoch converges sooner than several.
_TARGET_ROUNDS, _MAX_ROUNDS = 5, 48
# The partners in a row with which the owner's share must agree, before and after `_TARGET_ROUNDS`.
_AGREEMENT_COUNT = 5
_LATE_AGREEMENT_COUNT = 3
_ROUGH_DISTANCE = 2.0**-3
_MAX_LATE_OFFER_COUNT = 64
_MAX_OUTCOME_COUNT = 32


def _is_stopping(offer: EntryOffer) -> bool:
    return offer.capability is Capability.UNAVAILABLE


class EpochTask:
    def __init__(self, context: Context, epoch: Epoch, author_ids: set[int]) -> None:
        self._context = context
        self.epoch = epoch
        # Of the offers that have started the epoch, the authors that the share lacks.
        self._missing_ids = author_ids
        self._started_at = self._active_at = context.clock.now
        self._precision = get_precision(epoch.collection.kind.lane)
        self._exchange_count = 0
        # Between the owner's share and each of the last halves that it has received.
        self._distances = deque([math.inf] * _AGREEMENT_COUNT, maxlen=_AGREEMENT_COUNT)
        self._checked_share: Share | None = None
        self._late_manifests: list[Manifest] = []
        self._has_stopping_author = False
        self.conflicts: list[Part] = []
        # The authors of which the result has only a part.
        self.unfinished_ids: set[int] = set()
        self.result: Sum | None = None

    def cancel(self) -> None:
        self.result = Sum()

    def record_late_offer(self, offer: EntryOffer) -> None:
        self._has_stopping_author |= _is_stopping(offer)
        if not self.epoch.is_open:
            self._late_manifests = [*self._late_manifests[-_MAX_LATE_OFFER_COUNT:], Manifest(offer.manifest.data)]

    def record_exchange(self, own: Share, received: Share) -> None:
        self._exchange_count, self._active_at = self._exchange_count + 1, self._context.clock.now
        self._distances.appendleft(own.measure_distance(received))

    def advance(self, share: Share, transfer_s: float, *, is_exchanging: bool) -> None:
        """Set `result` if `share`, which is the owner's, is due. A half takes about `transfer_s` to send."""
        clock, is_whole = self._context.clock, False
        if is_exchanging:
            self._active_at = clock.now
        if share is not self._checked_share:
            self._checked_share = share
            if self._missing_ids:
                self._missing_ids.difference_update(share.list_author_ids())
            is_whole = not self._missing_ids and share.measure_shortfall() <= self._precision.whole_shortfall
        open_s = max(clock.period_s, self._precision.open_transfer_count * transfer_s)
        is_idle = clock.is_due(self._active_at + open_s)
        if self.epoch.is_open and clock.is_due(self._started_at + open_s):
            self.epoch = replace(self.epoch, is_open=False)
            clock.schedule(clock.now)
        # After this many exchanges, every author that has entered has probably reached the owner.
        has_spread = self._exchange_count >= 2 * math.log2(1 + self._context.state.join_totals.member_count)
        is_complete = not self._missing_ids or (has_spread and not self.epoch.is_open)
        if is_whole or is_idle or self._has_lasted(_MAX_ROUNDS) or (is_complete and self._has_agreed(share)):
            self.result, self._checked_share = self._compute_result(share), None
            clock.schedule(clock.now)

    def _has_agreed(self, share: Share) -> bool:
        if max(self._distances) <= self._precision.whole_shortfall:
            return True
        if not (self._has_stopping_author or self._has_lasted(_TARGET_ROUNDS)):
            return False
        limit, width = self._context.settings.agreement_tolerance, share.max_width
        # An epoch of rests that are already published must go on to complete them.
        if width <= limit and not self._has_stopping_author:
            limit *= width**2
        error = min(share.measure_shortfall(), max(islice(self._distances, _LATE_AGREEMENT_COUNT)))
        return error <= limit or (error <= _ROUGH_DISTANCE and self._is_awaited(share))

    def _is_awaited(self, share: Share) -> bool:
        """Return whether an entry that was offered after the epoch has closed is not in `share`."""
        offered, self._late_manifests = self._late_manifests, []
        labels = share.compute_labels() if offered else Manifest()
        return any(labels | each != labels for each in offered)

    def _has_lasted(self, round_count: float) -> bool:
        return self._context.clock.is_due(self._started_at + round_count * self._context.clock.period_s)

    def _compute_result(self, share: Share) -> Sum:
        context, collection = self._context, self.epoch.collection
        self.conflicts = share.find_conflicts()
        if self.conflicts:
            context.counters["overlapping_sums_refused"] += 1
            return Sum()
        total = share.compute_sum(self._precision.whole_shortfall)
        context.counters["epochs_settled"] += bool(total.manifest)
        header = total.header
        if collection.kind.lane is Lane.STEP:
            # The divisor has the whole weight of each author, so that the parts of a step add up to one step.
            header = replace(header, weight_units=share.compute_author_weight())
        else:
            self.unfinished_ids = share.find_unfinished_ids(self._precision.whole_shortfall)
        grid = Grid(context.state, collection.stripe_index, collection.kind.lane, context.rng)
        return Sum(header, grid.round_mass(total.mass, share.max_width))


class Epochs:
    """The epochs that this peer leads, for all stripes."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._tasks: list[EpochTask] = []
        # By stripe index and kind, the `conflicts` and the `unfinished_ids` of the last epoch.
        self._outcomes = BoundedDict[tuple[int, UploadKind], tuple[list[Part], set[int]]](_MAX_OUTCOME_COUNT)
        # Of each collector whose last round had only stopping authors: its stripe index, and whether it takes steps.
        self._handover_keys: set[tuple[int, bool]] = set()

    def select_offers(self, stripe_index: int, offers: Sequence[EntryOffer]) -> Sequence[EntryOffer]:
        """Return the offers of the next round. Stopping authors have every other round for themselves."""
        self.remove_ended()
        stopping = list(filter(_is_stopping, offers))
        key = stripe_index, any(each.kind.lane is Lane.STEP for each in offers)
        if stopping and key not in self._handover_keys:
            self._handover_keys.add(key)
            return stopping
        self._handover_keys.discard(key)
        return offers

    def try_bypass_epoch(self, offers: Sequence[EntryOffer]) -> bool:
        """Count and return whether the collection of `offers`, which starts now, is a tree."""
        self._context.counters["epochs_bypassed"] += (is_handover := all(map(_is_stopping, offers)))
        return is_handover

    def start_epoch(self, collection: Collection, offers: Sequence[EntryOffer]) -> EpochTask:
        """Start an epoch without the parts that have spoiled the last one of its stripe and kind."""
        state, index = self._context.state, collection.stripe_index
        conflicts, author_ids = self._outcomes.pop((index, collection.kind), ([], set()))
        version = Version(state.accounts[index].heights, state.progress[index].heads)
        epoch = Epoch(collection, version, state.get_weight_units(index), True, tuple(conflicts[:MAX_EXCLUDED_COUNT]))
        # Unfinished authors offer only once they have the last block. Without them, the epoch would end at once.
        author_ids |= {key for each in offers for key in each.manifest.list_author_ids()}
        self._tasks.append(task := EpochTask(self._context, epoch, author_ids))
        self._context.clock.schedule(self._context.clock.now)
        return task

    def remove_ended(self) -> None:
        for task in self._tasks:
            if task.result is not None:
                key = task.epoch.collection.stripe_index, task.epoch.collection.kind
                self._outcomes.put(key, (task.conflicts, task.unfinished_ids))
        self._tasks = self.list_running()

    def record_offer(self, offer: EntryOffer) -> None:
        """Tell the running epochs of the whole entries in `offer`, which may have to wait for them to end."""
        tasks = [
            each
            for each in self.list_running()
            if each.epoch.collection.stripe_index == offer.stripe_index
            and Lane.STEP not in (offer.kind.lane, each.epoch.collection.kind.lane)
        ]
        for task in [each for each in tasks if each.epoch.collection.kind == offer.kind] or tasks:
            task.record_late_offer(offer)

    def list_running(self) -> list[EpochTask]:
        return [each for each in self._tasks if each.result is None]

    def list_epochs(self, stripe_index: int) -> tuple[Epoch, ...]:
        return tuple(each.epoch for each in self.list_running() if each.epoch.collection.stripe_index == stripe_index)
