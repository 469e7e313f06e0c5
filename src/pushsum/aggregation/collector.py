"""The owner's side of a round: it gathers offers, starts collections, and returns their sums for settling."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from pushsum.accounts.sums import Lane, Sum
from pushsum.aggregation.plan import count_holders, plan_batches, separate_slow_offers, split_evenly
from pushsum.aggregation.stragglers import start_collection_call
from pushsum.aggregation.tasks import SumTask, Tasks
from pushsum.base.contacts import Contact
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import HolderRequest

# The blocks for which an upload stays valid. A slow collection must outlast the blocks of many fast ones.
SLOT_HEIGHT_COUNT = 1024
_MAX_OFFER_COUNT = 200_000
_MAX_COLLECTION_COUNT = 8
# Each block costs every peer a download, so a round starts once offers have paused for this long, or after a round.
_QUIET_ROUNDS = 0.25
# An author that has not been invited repeats its offer sooner than this.
_OFFER_ROUNDS = 2.5
# A block of a few updates costs as much as one of all. So from this many members, collections of one kind with less
# than this fraction of them are this far apart. See journal/resource-use.md.
_MIN_PACED_MEMBER_COUNT, _SMALL_COLLECTION_FRACTION, _SMALL_COLLECTION_ROUNDS = 64, 1 / 8, 4


@dataclass(frozen=True, slots=True)
class _Pending:
    offer: EntryOffer
    first_at: float
    last_at: float


@dataclass(frozen=True, slots=True)
class OpenCollection:
    collection: Collection
    task: SumTask
    author_ids: frozenset[int]
    holders: tuple[Contact, ...]
    is_slow: bool
    started_at: float


class Collector:
    """Exists while this peer owns the account `account_id` of one stripe, and takes the offers of joins and updates."""

    def __init__(self, context: Context, tasks: Tasks, stripe_index: int, account_id: int) -> None:
        self._context = context
        self._tasks = tasks
        self._stripe_index = stripe_index
        self.account_id = account_id
        # By `_get_key`, oldest first.
        self._pending: dict[tuple[int, UploadKind | None], _Pending] = {}
        self._open: list[OpenCollection] = []
        self._offered_at = self._started_at = -math.inf
        # The offers were last found too few at this time, and none has arrived since.
        self._recheck_at = -math.inf
        # By kind and whether it is slow, the time before which no further small collection starts.
        self._paced_until: dict[tuple[UploadKind, bool], float] = {}
        self.round_count = 0

    @property
    def is_collecting(self) -> bool:
        return bool(self._open)

    @property
    def is_mostly_pending(self) -> bool:
        """Whether no more authors are in its collections than wait for one."""
        return sum(len(each.author_ids) for each in self._open) <= len(self._pending)

    @property
    def has_work(self) -> bool:
        return bool(self._open or any(not each.offer.kind.needs_full_batch for each in self._pending.values()))

    def handle_offer(self, offer: EntryOffer) -> None:
        peer_id, now = offer.author.peer_id, self._context.clock.now
        if self._tasks.epochs is not None and not self._is_outdated(offer):
            self._tasks.epochs.record_offer(offer)
        is_busy = any(peer_id in each.author_ids for each in self._open)
        if is_busy or len(self._pending) >= _MAX_OFFER_COUNT or self._is_outdated(offer):
            return
        if offer.divisor_units > self._context.state.get_weight_units(self._stripe_index):
            return
        if (known := self._pending.get(self._get_key(offer))) is None:
            self._offered_at = now
        self._pending[self._get_key(offer)] = _Pending(offer, known.first_at if known else now, now)
        self._recheck_at = -math.inf

    def take_finished(self) -> list[tuple[OpenCollection, Sum]]:
        finished = [(each, result) for each in self._open if (result := each.task.result) is not None]
        self._open = [each for each in self._open if each.task.result is None]
        return finished

    def cancel(self) -> None:
        for each in self._open:
            each.task.cancel()

    def start_due_collections(self, *, is_alone: bool, is_draining: bool) -> None:
        """Start a collection for each kind of offer, if a round is due.

        An owner that `is_draining` is about to pass its role on, which it does once no collection is open.
        """
        clock = self._context.clock
        if not self._pending or len(self._open) >= _MAX_COLLECTION_COUNT:
            return
        # An author could add one entry to two epochs, since it needs no invitation.
        if self._open and self._tasks.epochs is not None:
            return
        if is_draining and not any(each.is_slow for each in self._open):
            return
        first_at, next_round_at = next(iter(self._pending.values())).first_at, self._started_at + clock.period_s
        waited_at = first_at + clock.period_s
        # Under a steady load the offers never pause, and each wait for that would delay all later rounds too.
        quiet_at = min(self._offered_at + _QUIET_ROUNDS * clock.period_s, waited_at)
        due_at = next_round_at if first_at < next_round_at else quiet_at
        if not is_alone and not clock.is_due(max(due_at, self._recheck_at)):
            return
        cutoff = self._compute_offer_cutoff()
        self._pending = {
            key: each
            for key, each in self._pending.items()
            if each.last_at > cutoff and not self._is_outdated(each.offer)
        }
        offers = [each.offer for each in self._pending.values() if not (is_draining and each.offer.is_slow)]
        if clock.now < waited_at and self._may_get_more_updates(offers):
            self._recheck_at = waited_at
        else:
            self._recheck_at = clock.now + clock.period_s
            self._start_round(offers)
        clock.schedule(self._recheck_at)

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
        settings = self._context.settings
        is_small = 0 < sum(each.has_update for each in offers) < settings.min_aggregation_count
        is_small = is_small and settings.min_aggregation_count <= self._count_expected_authors()
        is_urgent = any(each.capability is Capability.UNAVAILABLE for each in offers)
        return self._context.has_masked_batches and is_small and not is_urgent

    def _is_outdated(self, offer: EntryOffer) -> bool:
        counted = self._context.state.accounts[self._stripe_index].total.manifest
        return counted | offer.manifest == counted if offer.kind.is_replacement else counted.overlaps(offer.manifest)

    def _start_round(self, offers: Sequence[EntryOffer]) -> None:
        settings = self._context.settings
        if self._tasks.epochs is not None:
            offers = self._tasks.epochs.select_offers(self._stripe_index, offers)
        outsiders = [each.author for each in offers if each.capability >= Capability.BUDGETED]
        min_count = settings.min_aggregation_count if self._context.has_masked_batches else 0
        has_postponed = False
        for kind, group in _group_by_kind(_omit_duplicate_retries(offers), min_count).items():
            if self._tasks.epochs is not None and len(self._open) >= _MAX_COLLECTION_COUNT:
                break
            if kind.needs_full_batch and len(group) < min_count:
                continue
            for part in filter(None, self._split_offers(kind, group, min_count)):
                if self._try_admit_collection(kind, part):
                    self._start_collection(kind, part, [self._context.contact, *outsiders])
                else:
                    has_postponed = True
        self.round_count += self._started_at == self._context.clock.now
        if has_postponed:
            # Otherwise each further offer would start a round.
            self._started_at = self._context.clock.now

    def _try_admit_collection(self, kind: UploadKind, offers: Sequence[EntryOffer]) -> bool:
        """Return False if `offers` are a few updates that should wait for more, since a similar block is recent."""
        clock, member_count = self._context.clock, self._context.state.join_totals.member_count
        is_small = member_count >= _MIN_PACED_MEMBER_COUNT and len(offers) < _SMALL_COLLECTION_FRACTION * member_count
        is_urgent = any(each.capability is Capability.UNAVAILABLE for each in offers)
        if kind.lane is not Lane.UPDATE or self._tasks.epochs is not None or not is_small or is_urgent:
            return True
        self._paced_until = {key: until for key, until in self._paced_until.items() if until > clock.now}
        if (key := (kind, any(each.is_slow for each in offers))) in self._paced_until:
            return False
        self._paced_until[key] = clock.now + _SMALL_COLLECTION_ROUNDS * clock.period_s
        return True

    def _start_collection(self, kind: UploadKind, offers: Sequence[EntryOffer], outsiders: Sequence[Contact]) -> None:
        context, index, rng = self._context, self._stripe_index, self._context.rng
        last_height = context.state.accounts[index].heights[self.account_id] + SLOT_HEIGHT_COUNT
        collection = Collection(rng.getrandbits(63), index, self.account_id, last_height, kind)
        task: SumTask
        if self._tasks.epochs is None or self._tasks.epochs.try_bypass_epoch(offers):
            task, holders = self._start_tree(collection, offers, outsiders)
        else:
            task, holders = self._tasks.epochs.start_epoch(collection, offers), ()
        author_ids, is_slow = frozenset(each.author.peer_id for each in offers), any(each.is_slow for each in offers)
        self._open.append(OpenCollection(collection, task, author_ids, holders, is_slow, self._context.clock.now))
        for offer in offers:
            self._pending.pop(self._get_key(offer), None)
        self._started_at = context.clock.now

    def _start_tree(
        self, collection: Collection, offers: Sequence[EntryOffer], outsiders: Sequence[Contact]
    ) -> tuple[SumTask, tuple[Contact, ...]]:
        """Start the batches and the holders. Return this peer's task, and the holders."""
        context, rng = self._context, self._context.rng
        rotation = collection.stripe_index + context.clock.swarm_round
        min_count = context.settings.min_aggregation_count
        batches = plan_batches(offers, outsiders, min_count, rotation, rng, len(context.state.stripes))
        if len(batches) == 1:
            # The owner learns the sum in any case.
            batches = [replace(batches[0], aggregator=context.contact)]
        portions = split_evenly(batches, count_holders(len(batches)))
        rng.shuffle(portions)
        holders = (context.contact, *(rng.choice(portion).aggregator for portion in portions[1:]))
        plans = [HolderRequest(collection, portion, holders, number) for number, portion in enumerate(portions)]
        for holder, plan in zip(holders[1:], plans[1:], strict=True):
            start_collection_call(context, collection, holder, plan)
        return self._tasks.start_holder(plans[0]), holders


def _omit_duplicate_retries(offers: Sequence[EntryOffer]) -> Sequence[EntryOffer]:
    """Two copies of a disk can offer one entry. A batch takes only one of them, so both must not count towards it."""
    is_retry = [bool(each.kind.needs_full_batch and each.kind.doubted_ids) for each in offers]
    if not any(is_retry):
        return offers
    by_author_id: dict[int, list[EntryOffer]] = {}
    kept = []
    for has_doubts, offer in sorted(zip(is_retry, offers, strict=True), key=lambda each: each[0]):
        author_ids = offer.manifest.list_author_ids()
        rivals = (each for key in author_ids for each in by_author_id.get(key, ()))
        if not (has_doubts and any(each.manifest.overlaps(offer.manifest) for each in rivals)):
            kept.append(offer)
            for key in author_ids:
                by_author_id.setdefault(key, []).append(offer)
    return kept


def _group_by_kind(offers: Sequence[EntryOffer], min_count: int) -> dict[UploadKind, list[EntryOffer]]:
    """Retries that need a full batch form one group whatever they doubt, since they might never fill one otherwise.

    The offers that fill it become tentative with them, so it takes only as many as it must.
    """
    groups: dict[UploadKind, list[EntryOffer]] = {}
    retries = [each for each in offers if each.kind.needs_full_batch and each.kind.doubted_ids]
    for offer in offers:
        if not (offer.kind.needs_full_batch and offer.kind.doubted_ids):
            groups.setdefault(offer.kind, []).append(offer)
    # Trainers differ in whether they wait for a full batch. Those that do need the others to fill it.
    step_kind = next((kind for kind in groups if kind.lane is Lane.STEP), UploadKind(Lane.STEP))
    held, others = (groups.get(replace(step_kind, needs_full_batch=each), []) for each in (True, False))
    if held and len(held) + len(fast := [each for each in others if not each.is_slow]) >= min_count:
        held += fast
        others[:] = [each for each in others if each.is_slow]
    if retries:
        others = groups.setdefault(UploadKind(retries[0].kind.lane, needs_full_batch=True), [])
        count = max(0, min_count - len(retries))
        count = len(others) if len(others) - count < min_count else count
        doubted_ids = tuple(sorted({key for each in retries for key in each.kind.doubted_ids}))
        kind = replace(
            retries[0].kind, doubted_ids=doubted_ids, is_replacement=any(each.kind.is_replacement for each in retries)
        )
        groups[kind] = retries + others[:count]
        del others[:count]
    return groups
