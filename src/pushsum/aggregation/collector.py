"""The owner's side of a round: it gathers offers, starts collections, and returns their sums for settling.

A round opens a draft of a block for each kind of offer. If offers are many, it does so as soon as their burst has
passed. Later offers, and plain updates whose batch was lost, join the draft in further collections, which are small and
so end soon. See journal/block-drafts.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import islice
from weakref import ref

from pushsum.accounts.sums import Lane, Sum
from pushsum.aggregation import plan
from pushsum.aggregation.author_history import AuthorHistory
from pushsum.aggregation.drafts import BlockDraft, OpenCollection
from pushsum.aggregation.offer_groups import group_offers
from pushsum.aggregation.plan import count_holders, plan_batches, separate_slow_offers, split_evenly
from pushsum.aggregation.small_batches import SmallBatchWait
from pushsum.aggregation.tasks import SumTask, Tasks
from pushsum.base.contacts import Contact
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import BatchPlan, HolderRequest

# The blocks for which an upload stays valid. A slow collection must outlast the blocks of many fast ones.
SLOT_HEIGHT_COUNT = 1024
_MAX_OFFER_COUNT = 200_000
_MAX_DRAFT_COUNT = 8
# Each block costs every peer a download, so a round starts once offers have paused for this long, or after a round.
_QUIET_ROUNDS = 0.25
# The offers of this many batches need no pause, since enough of them can wait to hide the later ones.
_MIN_LARGE_BATCH_COUNT = 4
# Their burst has passed once this long adds less than this fraction to them.
_BURST_ROUNDS, _BURST_GROWTH = 0.05, 0.1
# A batch keeps its aggregator for this long, and so needs no new connection.
_ROTATION_ROUNDS = 8
# Values of `Collection.straggler_timeout_s`, in base timeouts. A dropped member costs a block, and may then lack a full
# batch. So it gets more than a silent one takes to fail, and most if its batch is not full even now.
_STRAGGLER_TIMEOUTS, _SMALL_BATCH_TIMEOUTS = 1.25, 2.5
# That among slow authors, of which some are far slower than the others.
_SLOW_TIMEOUTS = 3.75
# A batch that keeps its members costs no block. It is retried within the second number, but at most this often.
_KEPT_BATCH_TIMEOUTS, _RETRY_TIMEOUTS, _MAX_RETRY_COUNT = 0.6, 1.8, 4
# Added if an author needs a tunnel, which follows a failed punch.
_ROUTE_TIMEOUTS = 0.2
# An owner that is about to pass its role on starts no round for this long while a few authors upload.
_MAX_DRAIN_ROUNDS = 3
# An author that has not been invited repeats its offer sooner than this.
_OFFER_ROUNDS = 2.5
# A block of a few updates costs as much as one of all. So from this many members, collections of one kind with less
# than this fraction of them are this far apart. See journal/resource-use.md.
_MIN_PACED_MEMBER_COUNT, _SMALL_COLLECTION_FRACTION, _SMALL_COLLECTION_ROUNDS = 64, 1 / 8, 4


@dataclass(slots=True)
class _Pending:
    offer: EntryOffer
    first_at: float
    last_at: float
    # The last result of `_get_version` with which it was not outdated.
    version: object = None


class Collector:
    """Exists while this peer owns the account `account_id` of one stripe, and takes the offers of joins and updates."""

    def __init__(self, context: Context, tasks: Tasks, stripe_index: int, account_id: int) -> None:
        self._context = context
        self._tasks = tasks
        self._stripe_index = stripe_index
        self.account_id = account_id
        # By `_get_key`, oldest first.
        self._pending: dict[tuple[int, UploadKind | None], _Pending] = {}
        # By peer id, the last offer of each author that is in a draft.
        self._deferred: dict[int, _Pending] = {}
        self._drafts: list[BlockDraft] = []
        self._history = AuthorHistory(context.clock)
        self._offered_at = self._started_at = -math.inf
        self._wait = SmallBatchWait(context.clock)
        # The time and the number of pending offers at the last check, and whether their burst had passed.
        self._burst_sample = -math.inf, 0, False
        # The offers were last found too few at this time, and none has arrived since.
        self._recheck_at = -math.inf
        # By kind and whether it is slow, the time before which no further small collection starts.
        self._paced_until: dict[tuple[UploadKind, bool], float] = {}
        self._has_new_block = False
        self._collector_id = self._collection_count = 0
        self.round_count = 0

    @property
    def is_collecting(self) -> bool:
        return bool(self._drafts)

    def is_awaiting_updates(self, since: float) -> bool:
        """Return whether offers have waited since `since` for others to hide them. That ends within two rounds."""
        clock, pending = self._context.clock, list(self._pending.values())
        is_recent = bool(pending) and clock.now - 2 * clock.period_s < pending[0].first_at <= since
        return is_recent and not self._drafts and self._may_get_more_updates([each.offer for each in pending])

    @property
    def is_mostly_pending(self) -> bool:
        """Whether no more authors are in its collections than wait for one."""
        return sum(len(each.author_ids) for each in self._drafts) <= len(self._pending)

    @property
    def has_work(self) -> bool:
        return bool(self._drafts or any(not each.offer.kind.needs_full_batch for each in self._pending.values()))

    def handle_offer(self, offer: EntryOffer) -> None:
        if self._tasks.epochs is not None and not self._is_outdated(offer):
            self._tasks.epochs.record_offer(offer)
        self._add_offer(self._history.classify_offer(offer), self._context.clock.now)

    def take_finished(self) -> list[tuple[OpenCollection, Sum]]:
        """Advance the drafts, and return the sum of each block that is due. The caller must settle them at once."""
        finished = []
        for draft in self._drafts:
            for collection in draft.running:
                if (result := collection.task.result) is not None:
                    self._finish_collection(draft, collection, result)
            if draft.is_open:
                self._extend_draft(draft)
            if draft.is_due(self._context.clock):
                finished.append(self._take_block(draft))
        self._drafts = [each for each in self._drafts if each.running or each.is_open]
        return finished

    def cancel(self) -> None:
        for draft in self._drafts:
            for each in draft.running:
                each.task.cancel()
        self._drafts = []

    def start_due_collections(self, *, is_alone: bool, is_draining: bool) -> None:
        """Open a draft for each kind of offer, if a round is due.

        An owner that `is_draining` is about to pass its role on, which it does once no collection is open.
        """
        clock = self._context.clock
        for offer, offered_at in self._take_released_offers():
            self._add_offer(offer, offered_at)
        if not self._pending or self._is_full(is_slow=False) or any(each.is_open for each in self._drafts):
            return
        # An author could add one entry to two epochs, since it needs no invitation.
        if self._drafts and self._tasks.epochs is not None:
            return
        if is_draining and not any(each.is_slow or self._is_straggling(each) for each in self._drafts):
            return
        first_at = self._find_first_offer_time()
        if not is_alone and not (self._is_round_due(first_at) and clock.is_due(self._recheck_at)):
            return
        self._remove_expired_offers()
        omits_slow = is_draining or self._is_full(is_slow=True)
        offers = [each.offer for each in self._pending.values() if not (omits_slow and each.offer.is_slow)]
        if clock.now < (waited_at := self._compute_wait_end(offers, first_at)):
            self._recheck_at = waited_at
            self._wait.record_wait(offers, self._min_count)
        else:
            self._recheck_at = clock.now + clock.period_s
            self._start_round(offers, -math.inf if is_alone else self._compute_closing_time(first_at))
        clock.schedule(self._recheck_at)

    @property
    def _min_count(self) -> int:
        return self._context.settings.min_aggregation_count if self._context.has_masked_batches else 0

    @property
    def _batch_size(self) -> int:
        return self._context.settings.min_aggregation_count + plan.SPARE_MEMBER_COUNT

    def _find_first_offer_time(self) -> float:
        """Return the time from which the next round's waits count."""
        return next(iter(self._pending.values())).first_at

    def _is_full(self, *, is_slow: bool) -> bool:
        return sum(each.is_slow == is_slow for each in self._drafts) >= _MAX_DRAFT_COUNT

    def _is_straggling(self, draft: BlockDraft) -> bool:
        """Return whether more authors wait for `draft` than it has. So few have no others beside which to be late."""
        clock, is_minority = self._context.clock, len(draft.author_ids) < min(len(self._pending), self._batch_size)
        return is_minority and clock.is_due(draft.opened_at + _MAX_DRAIN_ROUNDS * clock.period_s)

    def _add_offer(self, offer: EntryOffer, offered_at: float) -> None:
        peer_id = offer.author.peer_id
        if len(self._pending) >= _MAX_OFFER_COUNT or self._is_outdated(offer):
            return
        if offer.divisor_units and offer.divisor_units > self._context.state.get_weight_units(self._stripe_index):
            return
        if self._drafts and any(peer_id in each.author_ids for each in self._drafts):
            if self._tasks.epochs is None:
                self._deferred[peer_id] = _Pending(offer, offered_at, offered_at)
            return
        if (known := self._pending.get(key := self._get_key(offer))) is None:
            self._offered_at = self._context.clock.now
        first_at = known.first_at if known else self._offered_at
        self._pending[key] = _Pending(offer, first_at, offered_at, self._get_version())
        self._recheck_at = -math.inf

    def _take_released_offers(self) -> list[tuple[EntryOffer, float]]:
        """Return the deferred offers, if a block has been settled since the last call."""
        if not self._has_new_block:
            return []
        deferred, self._deferred, self._has_new_block = self._deferred, {}, False
        return [(each.offer, each.last_at) for each in deferred.values()]

    def _remove_expired_offers(self) -> None:
        cutoff, version = self._compute_offer_cutoff(), self._get_version()
        self._pending = {
            key: each
            for key, each in self._pending.items()
            if each.last_at > cutoff and (each.version is version or self._recheck_offer(each, version))
        }

    def _recheck_offer(self, pending: _Pending, version: object) -> bool:
        """Return whether `pending` is still of use after a block, which has led to `version`."""
        if is_current := not self._is_outdated(pending.offer):
            pending.version = version
        return is_current

    def _is_round_due(self, first_at: float) -> bool:
        """`first_at` is the time of the oldest pending offer."""
        clock = self._context.clock
        next_round_at = self._started_at + clock.period_s
        # Under a steady load the offers never pause, and each wait for that would delay all later rounds too.
        if first_at < next_round_at:
            return clock.is_due(next_round_at)
        return self._have_offers_ended(first_at + clock.period_s) or self._has_burst_passed()

    def _compute_closing_time(self, first_at: float) -> float:
        """Return until when later offers may join a round that starts now."""
        return first_at + self._context.clock.period_s

    def _have_offers_ended(self, deadline: float) -> bool:
        clock = self._context.clock
        offered_count = len(self._pending) + sum(len(each.author_ids) for each in self._drafts if each.is_open)
        quiet_s = self._compute_quiet_rounds(offered_count) * clock.period_s
        return clock.is_due(min(self._offered_at + quiet_s, deadline))

    def _compute_quiet_rounds(self, offered_count: int) -> float:
        """Return the pause after which no further offer is expected, if `offered_count` authors have offered."""
        is_complete = offered_count >= 2 * self._batch_size and self._have_all_offered(offered_count)
        return _BURST_ROUNDS if is_complete else _QUIET_ROUNDS

    def _have_all_offered(self, offered_count: int) -> bool:
        """The map of joins can lag behind the offers and the account."""
        state, totals = self._context.state, self._context.state.join_totals
        has_all_joins = state.get_weight_units(self._stripe_index) <= totals.weight_units_by_generation.total()
        return offered_count == totals.member_count and has_all_joins and self._tasks.epochs is None

    def _has_burst_passed(self) -> bool:
        clock, count = self._context.clock, len(self._pending)
        if count < _MIN_LARGE_BATCH_COUNT * self._batch_size or self._tasks.epochs is not None:
            return False
        sampled_at, sampled_count, has_passed = self._burst_sample
        if clock.is_due(sampled_at + _BURST_ROUNDS * clock.period_s):
            has_passed = count - sampled_count < _BURST_GROWTH * count
            self._burst_sample = clock.now, count, has_passed
            clock.schedule(clock.now + _BURST_ROUNDS * clock.period_s)
        return has_passed

    def _get_key(self, offer: EntryOffer) -> tuple[int, UploadKind | None]:
        """An author has one offer, or in pairs one of each kind."""
        return offer.author.peer_id, offer.kind if self._tasks.epochs is not None else None

    def _compute_offer_cutoff(self) -> float:
        """Return the time before which an offer that has not been repeated is withdrawn."""
        clock = self._context.clock
        return clock.now - _OFFER_ROUNDS * clock.period_s - self._context.connections.timeouts.request_s

    def _count_expected_authors(self) -> int:
        return self._context.state.join_totals.member_count

    def _split_offers(self, kind: UploadKind, offers: Sequence[EntryOffer], min_count: int) -> list[list[EntryOffer]]:
        """Return the offers of each collection to start."""
        return list(separate_slow_offers(offers, min_count))

    def _may_get_more_updates(self, offers: Sequence[EntryOffer]) -> bool:
        """Return whether `offers` have too few updates to hide each other, and none of their authors is stopping."""
        return self._wait.may_get_more_updates(offers, self._min_count, self._count_expected_authors())

    def _compute_wait_end(self, offers: Sequence[EntryOffer], first_at: float) -> float:
        if not self._may_get_more_updates(offers):
            return -math.inf
        is_full = sum(each.has_update and each.kind.needs_full_batch for each in offers) == self._min_count
        has_draft = any(not each.is_slow and len(each.author_ids) >= self._min_count for each in self._drafts)
        return self._wait.compute_end(first_at, self._offered_at, is_just_full=is_full, has_full_draft=has_draft)

    def _get_version(self) -> object:
        """Return the same object for as long as `_is_outdated` has the same results."""
        return ref(self._context.state.accounts[self._stripe_index])

    def _is_outdated(self, offer: EntryOffer) -> bool:
        counted = self._context.state.accounts[self._stripe_index].total.manifest
        return counted | offer.manifest == counted if offer.kind.is_replacement else counted.overlaps(offer.manifest)

    def _start_round(self, offers: Sequence[EntryOffer], closes_at: float) -> None:
        if self._tasks.epochs is not None:
            offers, closes_at = self._tasks.epochs.select_offers(self._stripe_index, offers), -math.inf
        self._history.record_capable(offers)
        is_early = self._context.clock.now < closes_at and not self._have_offers_ended(closes_at)
        has_postponed = False
        for kind, group in group_offers(offers, self._min_count).items():
            if self._tasks.epochs is not None and len(self._drafts) >= _MAX_DRAFT_COUNT:
                break
            if kind.needs_full_batch and len(group) < self._min_count:
                continue
            parts, fast_draft = self._split_offers(kind, group, self._min_count), None
            for part in (each for offers in parts if offers for each in self._separate_slowest(offers)):
                if not self._try_admit_collection(kind, part):
                    has_postponed = True
                elif fast_draft and kind.lane is not Lane.STEP and self._tasks.epochs is None:
                    self._start_collection(fast_draft, part)
                else:
                    if not (draft := self._open_draft(kind, part)).is_slow:
                        fast_draft = draft
                        draft.closes_at = closes_at if self._context.clock.now < closes_at else -math.inf
                    has_reserve = draft.has_reserve or (
                        is_early and draft.is_open and len(part) >= 2 * self._batch_size
                    )
                    self._start_collection(draft, self._withhold_reserve(part) if has_reserve else part)
        self._burst_sample = -math.inf, 0, False
        self.round_count += self._started_at == self._context.clock.now
        if has_postponed:
            # Otherwise each further offer would start a round.
            self._started_at = self._context.clock.now

    def _separate_slowest(self, offers: list[EntryOffer]) -> list[list[EntryOffer]]:
        """Return `offers`, or if they may drop late ones, those that slow authors have dropped with a batch apart."""
        if not self._may_drop_slow(offers) or not any(map(self._history.is_slowest, offers)):
            return [offers]
        ordered = sorted(offers, key=self._history.is_slowest, reverse=True)
        count = max(self._batch_size, sum(map(self._history.is_slowest, offers)))
        return [ordered[:count], ordered[count:]] if len(offers) - count >= self._batch_size else [offers]

    def _may_drop_slow(self, offers: Sequence[EntryOffer]) -> bool:
        is_uniform = all(each.is_slow and each.has_update for each in offers)
        return is_uniform and len(offers) >= 2 * self._batch_size and self._tasks.epochs is None

    def _try_admit_collection(self, kind: UploadKind, offers: Sequence[EntryOffer]) -> bool:
        """Return False if `offers` are a few updates that should wait for more, since a similar block is recent."""
        clock, is_small = self._context.clock, self._is_small(len(offers))
        is_urgent = any(each.is_stopping for each in offers)
        if kind.lane is not Lane.UPDATE or self._tasks.epochs is not None or not is_small or is_urgent:
            return True
        self._paced_until = {key: until for key, until in self._paced_until.items() if until > clock.now}
        if (key := (kind, any(each.is_slow for each in offers))) in self._paced_until:
            return False
        self._paced_until[key] = clock.now + _SMALL_COLLECTION_ROUNDS * clock.period_s
        return True

    def _is_small(self, author_count: int) -> bool:
        member_count = self._context.state.join_totals.member_count
        return member_count >= _MIN_PACED_MEMBER_COUNT and author_count < _SMALL_COLLECTION_FRACTION * member_count

    def _open_draft(self, kind: UploadKind, offers: Sequence[EntryOffer]) -> BlockDraft:
        context, index = self._context, self._stripe_index
        last_height = context.state.accounts[index].heights[self.account_id] + SLOT_HEIGHT_COUNT
        collection = Collection(context.rng.getrandbits(63), index, self.account_id, last_height, kind)
        self._collector_id = self._collector_id or collection.collection_id
        collection = replace(collection, collector_id=self._collector_id)
        draft = BlockDraft(collection, kind, any(each.is_slow for each in offers), context.clock.now)
        self._drafts.append(draft)
        self._wait.record_draft(offers, self._min_count)
        self._started_at = context.clock.now
        return draft

    def _withhold_reserve(self, offers: Sequence[EntryOffer]) -> list[EntryOffer]:
        """Return `offers` without the last batch, which stays pending to fill that of the offers that are to come."""
        return list(offers[: -self._batch_size])

    def _extend_draft(self, draft: BlockDraft) -> None:
        """Start a collection for the offers that have arrived since the last one of `draft`, or close it."""
        min_count = self._context.settings.min_aggregation_count
        if len(self._pending) < min_count:
            if all(each.is_slow for each in draft.running) or self._context.clock.is_due(draft.closes_at):
                draft.closes_at = -math.inf
            return
        is_last = self._have_offers_ended(draft.closes_at) or not self._may_await_offers(draft)
        if not (is_last or self._has_burst_passed()):
            return
        offers, self._burst_sample = self._select_additions(draft), (-math.inf, 0, False)
        if is_last:
            offers = self._withhold_reserve(offers) if draft.has_reserve else offers
            count = sum(each.has_update for each in offers) or len(offers)
            is_full = count >= min_count + draft.offer_kind.needs_full_batch
            for part in filter(None, separate_slow_offers(offers, self._min_count) if is_full else ()):
                self._start_collection(draft, part)
            if not is_full or self._context.clock.is_due(draft.closes_at):
                draft.closes_at = -math.inf
        elif len(fast := [each for each in offers if not each.is_slow]) >= 2 * self._batch_size:
            self._start_collection(draft, self._withhold_reserve(fast))

    def _may_await_offers(self, draft: BlockDraft) -> bool:
        return True

    def _select_additions(self, draft: BlockDraft) -> list[EntryOffer]:
        pending, version = self._pending.values(), self._get_version()
        offers = [each.offer for each in pending if each.version is version or self._recheck_offer(each, version)]
        return group_offers(offers, self._min_count).get(draft.offer_kind, [])

    def _finish_collection(self, draft: BlockDraft, finished: OpenCollection, result: Sum) -> None:
        clock, timeout_s = self._context.clock, finished.collection.straggler_timeout_s
        if not draft.add_sum(finished, result, clock):
            self._context.counters["overlapping_sums_refused"] += 1
        may_be_late = timeout_s is not None and clock.now >= finished.started_at + timeout_s
        lost = self._history.record_outcome(finished.offers, finished.batches, result.manifest, may_be_late=may_be_late)
        # A lost step has the next block, and a single batch has had two attempts.
        is_first_loss = not finished.retry_count and len(finished.batches) > 1 and not finished.is_slow
        may_retry = is_first_loss and draft.offer_kind.lane is not Lane.STEP and self._tasks.epochs is None
        is_held_step = draft.offer_kind.lane is Lane.STEP and draft.offer_kind.needs_full_batch
        lost = lost if lost and not self._has_next_updates(draft) else []
        if lost and (may_retry or (finished.collection.keeps_members and not is_held_step)):
            self._start_collection(draft, lost, finished.retry_count + 1)

    def _has_next_updates(self, draft: BlockDraft) -> bool:
        """Return whether the next block can hide lost updates. A retry among themselves may differ from a lost sum."""
        if draft.offer_kind.lane is not Lane.UPDATE or not self._min_count:
            return False
        summed, offered = draft.total.manifest, (each.offer.manifest for each in self._deferred.values())
        later = (each for each in offered if summed.overlaps(each) and summed | each != summed)
        return len(list(islice(later, self._min_count + 1))) > self._min_count

    def _take_block(self, draft: BlockDraft) -> tuple[OpenCollection, Sum]:
        draft.author_ids &= {offer.author.peer_id for each in draft.running for offer in each.offers}
        self._has_new_block = True
        author_count = sum(len(each.offers) for each in draft.finished)
        if sum(offer.has_update for each in draft.finished for offer in each.offers) >= self._min_count > 0:
            self._wait.record_full_block()
            self._recheck_at = -math.inf
        if not draft.total.manifest or not self._is_small(author_count):
            self._paced_until.pop((draft.offer_kind, draft.is_slow), None)
        return draft.take_block()

    def _plan_stragglers(self, draft: BlockDraft, offers: Sequence[EntryOffer], retry_count: int) -> tuple[float, bool]:
        """Return the straggler timeout, in base timeouts, and `Collection.keeps_members` for `offers`."""
        if len(offers) < self._min_count:
            return _SMALL_BATCH_TIMEOUTS, False
        if len(draft.author_ids) < _MIN_LARGE_BATCH_COUNT * self._batch_size:
            return _STRAGGLER_TIMEOUTS, False
        until = draft.extended_at + _RETRY_TIMEOUTS * self._context.connections.timeouts.base_s
        may_retry = retry_count < _MAX_RETRY_COUNT and self._context.clock.now < until
        return _KEPT_BATCH_TIMEOUTS, may_retry and not any(each.is_stopping for each in offers)

    def _keeps_live_members(self, draft: BlockDraft, offers: Sequence[EntryOffer]) -> bool:
        return False

    def _start_collection(self, draft: BlockDraft, offers: Sequence[EntryOffer], retry_count: int = 0) -> None:
        context, collection, epochs = self._context, draft.collection, self._tasks.epochs
        is_first = not (draft.running or draft.finished or retry_count)
        is_slow = any(each.is_slow for each in offers)
        draft.author_ids.update(each.author.peer_id for each in offers)
        draft.extended_at = draft.extended_at if retry_count else context.clock.now
        self._collection_count += 1
        collection_id = collection.collection_id if is_first else context.rng.getrandbits(63)
        collection = replace(collection, collection_id=collection_id, sequence_number=self._collection_count)
        if epochs is None and not is_slow:
            timeout_count, keeps_members = self._plan_stragglers(draft, offers, retry_count)
            needs_tunnel = any(each.capability is Capability.RELAYED and not each.author.address for each in offers)
            timeout_s = (timeout_count + _ROUTE_TIMEOUTS * needs_tunnel) * context.connections.timeouts.base_s
            collection = replace(collection, straggler_timeout_s=timeout_s, keeps_members=keeps_members)
        elif self._may_drop_slow(offers) and not any(map(self._history.is_slowest, offers)):
            collection = replace(collection, straggler_timeout_s=_SLOW_TIMEOUTS * context.connections.timeouts.base_s)
        collection = replace(collection, keeps_live_members=self._keeps_live_members(draft, offers))
        if self._min_count and sum(each.has_update for each in offers) >= 2 * self._batch_size:
            collection = replace(collection, min_update_count=min(self._min_count + 1, self._batch_size))
        task: SumTask
        if epochs is None or epochs.try_bypass_epoch(offers):
            batches = self._plan_batches(draft, offers)
            task, holders = self._start_tree(collection, batches, count_holders(len(batches)) if is_first else 1)
        else:
            task, batches, holders = epochs.start_epoch(collection, offers), [], ()
        now = context.clock.now
        draft.running = [
            *draft.running,
            OpenCollection(collection, task, offers, batches, holders, is_slow, now, retry_count),
        ]
        for offer in offers:
            self._pending.pop(self._get_key(offer), None)

    def _plan_batches(self, draft: BlockDraft, offers: Sequence[EntryOffer]) -> list[BatchPlan]:
        """If the plain updates of a few authors come late, those may be starved, so earlier ones add their sums."""
        context, min_count = self._context, self._context.settings.min_aggregation_count
        rotation = self._stripe_index + context.clock.swarm_round // _ROTATION_ROUNDS
        outsiders = self._history.list_capable(len(offers)) or [context.contact]
        is_tail = 2 * len(offers) < len(draft.author_ids) and len(offers) <= self._batch_size * len(outsiders) / 2
        are_all_late = is_tail and draft.offer_kind.lane is not Lane.STEP
        offers = self._history.exclude_late_peers(offers, are_all_late=are_all_late)
        batches = plan_batches(offers, outsiders, min_count, rotation, context.rng, len(context.state.stripes))
        # The owner learns the sum of a single batch in any case. But a tree of steps needs its link at the same time.
        is_busy = bool(draft.running) and draft.offer_kind.lane is Lane.STEP
        return [replace(batches[0], aggregator=context.contact)] if len(batches) == 1 and not is_busy else batches

    def _start_tree(
        self, collection: Collection, batches: Sequence[BatchPlan], holder_count: int
    ) -> tuple[SumTask, tuple[Contact, ...]]:
        """Start the batches and the holders. Return this peer's task, and the holders."""
        context, rng = self._context, self._context.rng
        portions = split_evenly(batches, holder_count)
        rng.shuffle(portions)
        holders = (context.contact, *(rng.choice(portion).aggregator for portion in portions[1:]))
        plans = [HolderRequest(collection, portion, holders, number) for number, portion in enumerate(portions)]
        for holder, request in zip(holders[1:], plans[1:], strict=True):
            context.calls.start_call(holder, request)
        return self._tasks.start_holder(plans[0]), holders
