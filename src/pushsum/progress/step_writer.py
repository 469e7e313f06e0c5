"""The owner's side of training in one stripe: it collects steps, adds them, and merges branches."""

import math
from collections.abc import Sequence
from dataclasses import replace
from itertools import islice
from weakref import ref

from pushsum.accounts.branches import BranchHead, StepBlock
from pushsum.accounts.cohorts import Cohort, find_peak_weight
from pushsum.accounts.step_remainder import MAX_REMAINDER_GAIN
from pushsum.accounts.sums import Sum, encode_mass
from pushsum.aggregation.collector import Collector
from pushsum.aggregation.drafts import BlockDraft, OpenCollection
from pushsum.aggregation.plan import separate_slow_offers
from pushsum.aggregation.tasks import Tasks
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.compression.projection import Projection
from pushsum.progress.block_error import BlockError
from pushsum.progress.divisor import compute_divisor
from pushsum.progress.step_compression import plan_projection, round_block
from pushsum.progress.trainer_table import Participants, TrainerTable
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer

# Each loan delays a few steps and costs every peer a block, so the next one starts this much later at the earliest.
_LOAN_INTERVAL_ROUNDS = 6
# The batch stays full if this many of its members fail.
_SPARE_LENDER_COUNT = 1
# Slow steps that have found no lenders for this long take fast ones into their batch, whose trainers then wait.
_MAX_LOAN_WAIT_ROUNDS = 8
_BURST_ROUNDS = 0.1
# Late steps shorten their block or need one of their own, so they are collected at most this often.
_LATE_INTERVAL_ROUNDS = 6
# A round waits for this fraction of the last block's authors, until a round after that block, or half a round if
# most are back. Otherwise the trainers would split into groups, each with its own blocks. A short pause then suffices.
_RETURNED_FRACTION, _RETURNED_QUIET_ROUNDS = 3 / 4, 0.1
# That holds for this long after the block.
_STEADY_ROUNDS = 3
# It waits this long for a block that is still being collected.
_MAX_OVERLAP_ROUNDS = 2
# While there are blocks of fast steps, those of slow ones are this far apart.
_SLOW_INTERVAL_ROUNDS = 3
# Steps that are offered later than this after the start of a round would delay its block.
_OPEN_ROUNDS = 0.1
# A dropped step only waits for the next block. So the straggler timeout is a base timeout for this many batches, and
# falls to this fraction as more authors would wait.
_STRAGGLER_BATCH_COUNT, _MIN_STRAGGLER_TIMEOUTS = 8, 1 / 8
# Any block may be the last, and the steps that miss it need others to hide them. In steady training, a draft of this
# many batches leaves one pending. Otherwise, from the second count, a late member takes its batch to the next block.
_MIN_RESERVE_BATCH_COUNT, _MIN_KEPT_BATCH_COUNT = 32, 2
# That batch waits for the missing trainers until the block is this old.
_LAST_BATCH_ROUNDS = 2
# A step that needs no full batch is exposed if it misses the last. So a round waits this long for an author that has
# saved one before it has received the block of its previous step.
_CATCH_UP_ROUNDS, _MAX_CATCH_UP_COUNT = 2, 64


class StepWriter(Collector):
    """Exists while this peer owns the stripe."""

    def __init__(
        self,
        context: Context,
        tasks: Tasks,
        replica: Replica,
        trainers: TrainerTable,
        stripe_index: int,
        account_id: int,
    ) -> None:
        super().__init__(context, tasks, stripe_index, account_id)
        self._replica = replica
        self._trainers = trainers
        # By the collection id of a draft, the oldest base of its offers. A lender's later offers have later ones.
        self._base_step_counts: dict[int, int] = {}
        self._lent_at = self._delayed_until = self._slow_opened_at = -math.inf
        # It includes the collections of the previous owner.
        self.late_collected_at = -math.inf
        # Of the last block of fast steps: its time, its authors plus the offers that it left, and the fast trainers.
        self._written_at, self._expected_count, self._trainer_count = -math.inf, 0, 0
        # Those of the expected authors that it did not have.
        self._omitted_count = 0
        # Whether its steps needed a full batch, or had no masks.
        self._are_steps_held = False
        # By peer id, until when a round waits for the next offer of such an author.
        self._awaited_until = BoundedDict[int, float](_MAX_CATCH_UP_COUNT)
        self._origin_change_count = context.state.step_logs[stripe_index].origin_change_count
        self._block_error: BlockError | None = None
        # `Timeouts.request_s` as of the last advance, since it is too costly to compute for each offer.
        self._request_s = context.connections.timeouts.request_s

    def handle_offer(self, offer: EntryOffer) -> None:
        """Take `offer`, which with an empty manifest only says whether its author is training."""
        offer = self._history.classify_offer(offer)
        self._trainers.record_offer(offer, self._replica.progress, self._request_s)
        if offer.manifest:
            previous_count = len(self._pending)
            super().handle_offer(offer)
            if offer.kind.needs_full_batch and previous_count < self._context.settings.min_aggregation_count:
                self._delay_overdue_round()
        if not offer.kind.needs_full_batch:
            self._record_catch_up(offer)

    def take_finished(self) -> list[tuple[OpenCollection, Sum]]:
        """Return no sum of steps on a model that another origin has replaced since their collection started."""
        self._request_s = self._context.connections.timeouts.request_s
        open_ids = {each.collection.collection_id for each in self._drafts}
        self._base_step_counts = {key: each for key, each in self._base_step_counts.items() if key in open_ids}
        count = self._context.state.step_logs[self._stripe_index].origin_change_count
        if count != self._origin_change_count:
            self.cancel()
            self._origin_change_count, self._block_error = count, None
        return super().take_finished()

    def start_due_collections(self, *, is_alone: bool, is_draining: bool) -> None:
        if self._context.clock.is_due(self._delayed_until):
            super().start_due_collections(is_alone=is_alone, is_draining=is_draining)

    def settle_sum(self, collection: Collection, total: Sum) -> None:
        if not total.manifest or total.header.weight_units <= 0:
            return
        if total.manifest.overlaps(self._replica.progress.manifest):
            self._context.counters["overlapping_sums_refused"] += 1
            return
        if not self._replica.progress.branches:
            self._replica.open_branch()
        progress, projection = self._replica.progress, collection.kind.projection
        base_step_count = self._base_step_counts.get(collection.collection_id, progress.step_count)
        participants = self._trainers.count_participants(total.header, base_step_count, progress)
        # The uploads have remainders that were scaled for the divisor of `projection`.
        min_divisor = projection.divisor / MAX_REMAINDER_GAIN if projection else 0.0
        divisor = max(self._pad_cohort(participants), participants.min_divisor, min_divisor)
        self._write_block(self._context.incarnation, total, divisor, projection, participants.cohort)

    def list_loan_ids(self) -> tuple[int, ...]:
        return tuple(each.collection.collection_id for each in self._drafts if each.collection.kind.has_lenders)

    def merge_branches(self) -> None:
        if len(self._replica.progress.branches) > 1 and not self._replica.is_catching_up:
            self._write_block(self._context.incarnation, Sum(), 1.0)
            self._context.counters["branches_merged"] += 1

    def transfer_chain(self, successor: Contact) -> None:
        """Let `successor` extend this peer's chain. Every new chain adds a row to each later branch."""
        if self._replica.find_own_head() is not None:
            self._write_block(successor.incarnation, Sum(), 1.0)

    @property
    def _is_steady(self) -> bool:
        clock = self._context.clock
        is_recent = clock.now < self._written_at + _STEADY_ROUNDS * clock.period_s
        return is_recent and self._expected_count >= self._context.settings.min_aggregation_count

    @property
    def _has_loan(self) -> bool:
        return bool(self.list_loan_ids())

    def _record_catch_up(self, offer: EntryOffer) -> None:
        clock, counted, peer_id = self._context.clock, self._replica.progress.manifest, offer.author.peer_id
        is_ahead = self._min_count and counted.overlaps(offer.manifest) and counted | offer.manifest != counted
        if not is_ahead or offer.is_stopping:
            self._awaited_until.pop(peer_id, None)
        elif peer_id not in self._awaited_until:
            self._awaited_until.put(peer_id, clock.now + _CATCH_UP_ROUNDS * clock.period_s)

    def _is_training_ending(self, offered_count: int) -> bool:
        return self._is_steady and 2 * offered_count < self._expected_count

    def _find_first_offer_time(self) -> float:
        """A slow step that waits for lenders must not make the first of them overdue, and so expose those."""
        pending = self._pending.values() if self._min_count else ()
        times = (each.first_at for each in pending if each.offer.kind.needs_full_batch or not each.offer.is_slow)
        return next(times, super()._find_first_offer_time())

    def _compute_quiet_rounds(self, offered_count: int) -> float:
        quiet_rounds = super()._compute_quiet_rounds(offered_count)
        min_count = self._context.settings.min_aggregation_count
        if offered_count < min_count or self._tasks.epochs is not None:
            return quiet_rounds
        if self._replica.progress.branches and self._have_all_offered(offered_count):
            return 0.0
        # The last block predicts the next only in steady training, and the offers that this misses must not be exposed.
        if not (self._is_steady and self._are_steps_held) or offered_count < _RETURNED_FRACTION * self._expected_count:
            return quiet_rounds
        if offered_count >= max(self._expected_count, self._trainer_count):
            slow_count = sum(each.offer.is_slow for each in self._pending.values())
            if offered_count - slow_count >= self._trainer_count > 0:
                return 0.0
        return min(quiet_rounds, _RETURNED_QUIET_ROUNDS)

    def _try_admit_collection(self, kind: UploadKind, offers: Sequence[EntryOffer]) -> bool:
        """Return False if `offers` are slow steps, which would add a second block to each round."""
        clock = self._context.clock
        if not all(each.is_slow and not each.is_stopping for each in offers) or self._tasks.epochs is not None:
            return True
        has_fast_block = any(not each.is_slow and each.opened_at == clock.now for each in self._drafts)
        if has_fast_block and 0 < clock.now - self._slow_opened_at < (_SLOW_INTERVAL_ROUNDS - 0.5) * clock.period_s:
            return False
        self._slow_opened_at = clock.now
        return True

    def _is_round_due(self, first_at: float) -> bool:
        clock, count = self._context.clock, len(self._pending)
        if self._tasks.epochs is not None:
            return super()._is_round_due(first_at)
        for draft in self._drafts:
            is_minority = count < _RETURNED_FRACTION * (count + len(draft.author_ids)) and not draft.is_slow
            if is_minority and not clock.is_due(draft.opened_at + _MAX_OVERLAP_ROUNDS * clock.period_s):
                return False
        has_burst_passed, waited_at = self._has_burst_passed(), self._written_at + clock.period_s
        if not clock.is_due(self._started_at + clock.period_s):
            return False
        wait_rounds = 1.0 if 2 * count < self._expected_count else 0.5
        is_early = count < _RETURNED_FRACTION * self._expected_count
        if is_early and not clock.is_due(self._written_at + wait_rounds * clock.period_s):
            return False
        until = max(self._awaited_until.values(), default=-math.inf)
        if self._may_be_last_batch():
            until = max(until, self._written_at + _LAST_BATCH_ROUNDS * clock.period_s)
        if not (clock.is_due(until) or any(each.offer.is_stopping for each in self._pending.values())):
            return False
        return has_burst_passed or self._have_offers_ended(max(first_at + clock.period_s, waited_at))

    def _may_be_last_batch(self) -> bool:
        """Return whether the pending offers may be all that can hide the steps of the trainers that are missing."""
        count = len(self._pending)
        is_last = count <= self._omitted_count or (count < 2 * self._batch_size and self._is_training_ending(count))
        is_held = bool(self._min_count) and self._are_steps_held
        return is_held and is_last and self._is_steady and self._count_expected_authors() > count

    def _withhold_reserve(self, offers: Sequence[EntryOffer]) -> list[EntryOffer]:
        """A step of zeros hides nobody, and a stopping author cannot wait."""
        candidates = (each.author.peer_id for each in reversed(offers) if each.has_update and not each.is_stopping)
        reserve_ids = set(islice(candidates, self._batch_size))
        return [each for each in offers if each.author.peer_id not in reserve_ids]

    def _compute_closing_time(self, first_at: float) -> float:
        return self._context.clock.now + _OPEN_ROUNDS * self._context.clock.period_s

    def _may_await_offers(self, draft: BlockDraft) -> bool:
        return bool(draft.running)

    def _select_additions(self, draft: BlockDraft) -> list[EntryOffer]:
        offers = [each for each in super()._select_additions(draft) if not each.is_slow]
        projection = draft.collection.kind.projection
        late_ids = self._find_late_author_ids(offers)
        offers = [each for each in offers if each.author.peer_id not in late_ids]
        if projection is not None:
            offers = [each for each in offers if each.step_levels and not (projection.divisor and each.needs_all_rows)]
        return offers

    def _finish_collection(self, draft: BlockDraft, finished: OpenCollection, result: Sum) -> None:
        """Repeat a single batch that has ended for late members. The others then lend their steps to hide those."""
        running_count = len(draft.running)
        super()._finish_collection(draft, finished, result)
        late_ids = self._tasks.late_member_ids.pop(finished.collection.collection_id, [])
        if not late_ids or len(finished.batches) > 1 or len(draft.running) == running_count:
            return
        for peer_id in late_ids:
            self._history.record_late_author(peer_id)
        offers = [self._history.classify_offer(self._take_latest_offer(each)) for each in finished.offers]
        offers = [each for each in offers if not self._is_outdated(each)]
        draft.author_ids -= {each.author.peer_id for each in finished.offers}
        fast, slow = self._fill_slow_batch(draft.offer_kind, offers, is_last_chance=False)
        if all(each.is_slow for each in slow):
            # Without a loan, the others would wait for the whole slow upload. Their next steps can be lent.
            for offer in slow:
                self._add_offer(offer, self._context.clock.now)
            slow = []
        for part in filter(None, (fast, slow)):
            self._start_collection(self._open_draft(draft.offer_kind, part), part)

    def _take_latest_offer(self, offer: EntryOffer) -> EntryOffer:
        """Return the deferred offer of the same author, unless it only repeats `offer`."""
        deferred = self._deferred.pop(offer.author.peer_id, None)
        has_changed = deferred and (deferred.offer.is_stopping or deferred.offer.manifest != offer.manifest)
        return deferred.offer if deferred and has_changed else offer

    def _take_block(self, draft: BlockDraft) -> tuple[OpenCollection, Sum]:
        if not draft.is_slow and draft.total.manifest:
            self._written_at, self._expected_count = self._context.clock.now, len(draft.author_ids) + len(self._pending)
            self._trainer_count = self._count_fast_trainers()
            self._omitted_count = self._expected_count - len(draft.total.manifest.list_author_ids())
            self._are_steps_held = draft.offer_kind.needs_full_batch or not self._min_count
        return super()._take_block(draft)

    def _plan_stragglers(self, draft: BlockDraft, offers: Sequence[EntryOffer], retry_count: int) -> tuple[float, bool]:
        if self._min_count and not draft.offer_kind.needs_full_batch:
            return super()._plan_stragglers(draft, offers, retry_count)
        timeout_count = _STRAGGLER_BATCH_COUNT * self._batch_size / len(draft.author_ids)
        has_batches = len(draft.author_ids) >= _MIN_KEPT_BATCH_COUNT * self._batch_size
        keeps_members = bool(self._min_count) and has_batches and not draft.has_reserve
        return min(1.0, max(_MIN_STRAGGLER_TIMEOUTS, timeout_count)), keeps_members

    def _keeps_live_members(self, draft: BlockDraft, offers: Sequence[EntryOffer]) -> bool:
        """Otherwise a late step would be exposed, or lose the only batch that may be able to hide it."""
        is_single_batch = len(draft.author_ids) < 2 * self._batch_size
        return bool(self._min_count) and (is_single_batch or not draft.offer_kind.needs_full_batch)

    def _delay_overdue_round(self) -> None:
        """Steps arrive in bursts. A round that started with its first full batch would leave the rest without one."""
        clock = self._context.clock
        if len(self._pending) >= self._context.settings.min_aggregation_count:
            first_at = min(each.first_at for each in self._pending.values())
            if clock.now > first_at + clock.period_s:
                self._delayed_until = clock.now + _BURST_ROUNDS * clock.period_s

    def _count_expected_authors(self) -> int:
        return self._trainers.compute_totals().count

    def _get_version(self) -> object:
        return ref(self._replica.progress)

    def _is_outdated(self, offer: EntryOffer) -> bool:
        progress = self._replica.progress
        return offer.kind.model_digest != progress.origin_digest or progress.manifest.overlaps(offer.manifest)

    def _split_offers(self, kind: UploadKind, offers: Sequence[EntryOffer], min_count: int) -> list[list[EntryOffer]]:
        """Late steps share a block with others only if either group would otherwise lack a full batch."""
        late_ids, clock = self._find_late_author_ids(offers), self._context.clock
        late = [each for each in offers if each.author.peer_id in late_ids]
        others = [each for each in offers if each.author.peer_id not in late_ids]
        fast_count = sum(not each.is_slow for each in others)
        if late and fast_count and (fast_count >= min_count or len(offers) < min_count):
            if clock.now < self.late_collected_at + _LATE_INTERVAL_ROUNDS * clock.period_s:
                return self._split_by_speed(kind, others, min_count)
            self.late_collected_at = clock.now
            if len(late) >= min_count and fast_count >= min_count:
                return [*self._split_by_speed(kind, others, min_count), late]
        return self._split_by_speed(kind, offers, min_count)

    def _find_late_author_ids(self, offers: Sequence[EntryOffer]) -> set[int]:
        """Return the authors whose base is over K steps of each trainer old, and would raise a block's divisor.

        A slow author has another block in any case, a stopping one cannot wait, and pairs needs no invitation.
        """
        progress, limit_rounds = self._replica.progress, self._context.settings.staleness_limit_rounds
        min_step_count = progress.step_count - limit_rounds * self._trainers.compute_totals().count
        base_step_counts = {
            each.author.peer_id: base.step_count
            for each in offers
            if each.announcement and (base := each.announcement.base) and base.step_count < min_step_count
            if not (each.is_slow or each.is_stopping or self._tasks.epochs)
        }
        divisor = self._predict_divisor(min_step_count) if base_step_counts else 0.0
        return {key for key, each in base_step_counts.items() if find_peak_weight(progress.cohorts, each) > divisor}

    def _split_by_speed(self, kind: UploadKind, offers: Sequence[EntryOffer], min_count: int) -> list[list[EntryOffer]]:
        """A fast trainer waits for slow ones only if its step could not be published otherwise."""
        clock, fast_count = self._context.clock, self._count_fast_trainers()
        if kind.needs_full_batch and fast_count < min_count:
            fast, slow = separate_slow_offers(offers, 0)
            return [slow + fast]
        first_at = next((each.first_at for each in self._pending.values() if each.offer.is_slow), clock.now)
        is_overdue = clock.now >= first_at + _MAX_LOAN_WAIT_ROUNDS * clock.period_s
        is_last_chance = (is_overdue and not self._has_loan) or self._is_training_ending(len(offers))
        # Vanished trainers count in `fast_count` for some rounds.
        is_last_chance |= kind.needs_full_batch and sum(not each.is_slow for each in offers) < min_count
        fast, slow = self._fill_slow_batch(kind, offers, is_last_chance=is_last_chance)
        if kind.needs_full_batch:
            return [each for each in (fast, slow) if len(each) >= min_count]
        slow_count, is_urgent = sum(each.has_update for each in slow), any(each.is_stopping for each in slow)
        awaits_lenders = 0 < slow_count < min_count <= slow_count + fast_count and not (is_overdue or is_urgent)
        return [fast] if awaits_lenders else [fast, slow]

    def _fill_slow_batch(
        self, kind: UploadKind, offers: Sequence[EntryOffer], *, is_last_chance: bool
    ) -> tuple[list[EntryOffer], list[EntryOffer]]:
        """Return the offers of a fast and of a slow collection. With `is_last_chance`, the second needs no loan."""
        clock, (fast, slow) = self._context.clock, separate_slow_offers(offers, 0)
        slow_count = sum(each.has_update for each in slow) or len(slow) * kind.needs_full_batch
        if not 0 < slow_count <= self._min_count:
            return fast, slow
        # A step that needs no full batch cannot wait for the next loan, since it is exposed if training ends.
        is_early = kind.needs_full_batch and clock.now < self._lent_at + _LOAN_INTERVAL_ROUNDS * clock.period_s
        if not is_early and (lenders := self._draw_lenders(fast, self._min_count - slow_count)):
            lender_ids = {each.author.peer_id for each in lenders}
            return [each for each in fast if each.author.peer_id not in lender_ids], slow + lenders
        if is_last_chance and not any(each.is_stopping for each in fast):
            return separate_slow_offers(offers, self._min_count)
        return fast, slow

    def _draw_lenders(self, fast: list[EntryOffer], needed_count: int) -> list[EntryOffer]:
        """Return the offers that fill a batch of slow trainers now, if any. They leave a full batch, or none."""
        context, candidates = self._context, [each for each in fast if each.may_lend and not each.is_stopping]
        is_loan_recent = context.clock.now < self._lent_at + _LOAN_INTERVAL_ROUNDS * context.clock.period_s
        if len(candidates) < needed_count or (self._has_loan and is_loan_recent):
            return []
        count = min(needed_count + _SPARE_LENDER_COUNT, len(candidates))
        if len(fast) - count > context.settings.min_aggregation_count:
            return context.rng.sample(candidates, count)
        return candidates if len(candidates) == len(fast) else []

    def _open_draft(self, kind: UploadKind, offers: Sequence[EntryOffer]) -> BlockDraft:
        fast = [each for each in offers if not each.is_slow]
        has_fast_batch = self._count_fast_trainers() >= self._context.settings.min_aggregation_count
        has_lenders = 0 < len(fast) < len(offers) and all(each.may_lend for each in fast)
        has_lenders &= has_fast_batch or not kind.needs_full_batch
        levels = [each.step_levels for each in offers]
        is_sparse = self._context.settings.step_rows == "sparse" and not any(each.needs_all_rows for each in offers)
        divisor = self._predict_divisor(self._find_oldest_base(offers)) if is_sparse else None
        max_weight = max((each.step_weight for each in offers), default=0.0)
        projection = plan_projection(self._context.state, self._stripe_index, levels, max_weight, divisor)
        draft = super()._open_draft(kind, offers)
        draft.collection = replace(draft.collection, kind=replace(kind, has_lenders=has_lenders, projection=projection))
        if has_lenders:
            self._tasks.lender_ids.put(draft.collection.collection_id, {each.author.peer_id for each in fast})
            if sum(each.has_update for each in offers) >= self._min_count:
                # Lenders can stop at any time during the slow upload.
                draft.collection = replace(draft.collection, min_update_count=self._min_count)
        is_large = sum(each.has_update for each in offers) >= _MIN_RESERVE_BATCH_COUNT * self._batch_size
        draft.has_reserve = is_large and self._is_steady and kind.needs_full_batch
        return draft

    def _start_collection(self, draft: BlockDraft, offers: Sequence[EntryOffer], retry_count: int = 0) -> None:
        super()._start_collection(draft, offers, retry_count)
        base_step_count, key = self._find_oldest_base(offers), draft.collection.collection_id
        self._base_step_counts[key] = min(base_step_count, self._base_step_counts.get(key, base_step_count))
        if draft.collection.kind.has_lenders:
            draft.author_ids = {each.author.peer_id for each in offers if each.is_slow}
            self._lent_at = self._context.clock.now

    def _find_oldest_base(self, offers: Sequence[EntryOffer]) -> int:
        bases = (each.announcement.base for each in offers if each.announcement)
        return min((each.step_count for each in bases if each), default=self._replica.progress.step_count)

    def _count_fast_trainers(self) -> int:
        return self._trainers.compute_totals().fast_count

    def _predict_divisor(self, base_step_count: int) -> float:
        totals = self._trainers.compute_totals()
        divisor = self._compute_divisor(totals.weight, totals.count)
        return max(divisor, find_peak_weight(self._replica.progress.cohorts, base_step_count))

    def _pad_cohort(self, participants: Participants) -> float:
        state, peer_ids, min_count = self._context.state, participants.peer_ids, self._context.settings.min_cohort_count
        joins = map(state.joins.find_by_peer_id, peer_ids if len(peer_ids) < min_count else ())
        new_count = sum(each is not None and not each.step_weight for each in joins)
        return self._compute_divisor(participants.weight, len(peer_ids), new_count)

    def _compute_divisor(self, active_weight: float, active_count: int, new_count: int = 0) -> float:
        context, branch = self._context, self._replica.progress.merged
        cohort_count = int(
            min(context.settings.min_cohort_count, branch.header.authors.max_count if branch else math.inf)
        )
        return compute_divisor(active_weight, active_count, context.state.join_totals, cohort_count, new_count)

    def _write_block(
        self,
        writer_id: int,
        total: Sum,
        divisor: float,
        projection: Projection | None = None,
        cohort: Cohort | None = None,
    ) -> None:
        context, previous = self._context, self._replica.find_own_head()
        chain_id, height = (previous.chain_id, previous.height) if previous else (context.rng.getrandbits(63), 0)
        head, parents = BranchHead(chain_id, height + 1, writer_id), self._replica.progress.heads
        mass, values, bounds = total.mass, total.mass, context.state.stripes[self._stripe_index].bounds
        parent, sum_error = self._replica.progress.merged, None
        if projection is not None and len(mass):
            projector, values, sum_error = round_block(
                context.state, self._stripe_index, projection, total, divisor, self._block_error, context.rng
            )
            projection, bounds, mass = projector.projection, projector.bounds, projector.expand_mass(values)
        grids = self._replica.choose_grids(mass, divisor) if projection is not None else ()
        block = StepBlock(
            head, parents, total.manifest, total.header.weight_units, divisor, grids, projection, cohort=cohort
        )
        self._replica.save_own_step_block(block, encode_mass(values, bounds))
        if sum_error is not None and parent is not None and (branch := self._replica.progress.merged) is not None:
            self._block_error = BlockError(sum_error, parent.values + mass / divisor - branch.values)
