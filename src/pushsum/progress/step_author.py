"""The trainer's side of one stripe: it offers and uploads its steps."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial, reduce
from itertools import takewhile

import numpy as np

from pushsum.accounts.author_log import EntryId, IndexRange
from pushsum.accounts.cohorts import NO_COHORT, Cohort, StepBase, find_first_cohort
from pushsum.accounts.grid import compute_training_steps, find_fine_segments, find_large_segments
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.records import SparseUploadSent, StepLent, StepSaved, StepsUploaded, TrainingWeightSaved
from pushsum.accounts.step_log import SparseUpload, StepEntry, StepLog, combine_bounds, combine_rms
from pushsum.accounts.step_remainder import compute_remainder_factor
from pushsum.accounts.sums import Lane, SumHeader, Term, add_masses, decode_mass
from pushsum.aggregation.uploader import Upload
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import MAX_JOINED_WEIGHT, to_float
from pushsum.codec.exact import encode_fixed_point, round_to_fixed_point
from pushsum.codec.fixed_point import FixedPoint, Segments
from pushsum.codec.masked_sums import measure_extent
from pushsum.compression.projection import Projection, get_projector
from pushsum.compression.rows import get_row_layout
from pushsum.progress.activity import Activity, Announcer
from pushsum.progress.small_values import find_variance_segments
from pushsum.progress.step_compression import draw_row_counts, encode_levels, predict_sparse_rms, project_upload
from pushsum.progress.step_staleness import (
    counts_in_any_stripe,
    drop_step,
    has_caught_up,
    has_lost_origin,
    is_committed,
    is_discarded,
    is_stale,
)
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.owners import OwnerTracker
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer, Offerer

# With this many members, every step waits for a full batch. A fleet's first steps precede any count of its trainers.
MIN_PRIVATE_MEMBER_COUNT = 32
# With a budget and too few members for a batch, a step waits for more for this long after the last join.
_GROWTH_WAIT_ROUNDS = 10
# `round_to_fixed_point` keeps every step that is within these limits.
_MIN_STEP, _MIN_STEP_RATIO = 2.0**-1000, 2.0**-46
# A member that stops in a batch delays the others, so a peer whose last run ended with a step waits this long.
_CRASH_LOOP_ROUNDS = 2
# The largest grid step of a saved step that may be compressed, over its RMS. The noise has at most 1% of its energy.
_COMPRESSED_STEP_RATIO = 0.25
# The event loop decodes each step of an upload.
MAX_UPLOAD_STEP_COUNT = 16
# A stripe whose live owner has written no step block for this long probably lacks the offers for a full batch.
_STARVED_ROUNDS = 6
# A step that has been lent for this long is replaced by the next. Each replacement publishes a step of an older base.
_LOAN_REPLACEMENT_ROUNDS = 2
# Without a next one, it is withdrawn after this long.
_LOAN_WITHDRAWAL_ROUNDS = 3


@dataclass(frozen=True, slots=True)
class _Loan:
    """An entry is promised to a batch of slow trainers. It is the first of the log, or follows the one it replaced."""

    collection: Collection
    # None while its step is withdrawn, and no later one has taken its role.
    update_indexes: IndexRange | None
    lent_at: float
    # It is offered again from this time on, unless the heartbeat shows that the batch is still running.
    until: float
    # No other owner settles the batch.
    owner_incarnation: int | None
    # Those of the last step that was tried as a replacement.
    tried_indexes: IndexRange | None = None
    # False once a step was saved while a lent one was pending, or if an earlier loan has ended withdrawn.
    may_withdraw: bool = True


class StepAuthor:
    def __init__(
        self, context: Context, tracker: OwnerTracker, replica: Replica, activity: Activity, stripe_index: int
    ) -> None:
        self._context = context
        self._tracker = tracker
        self._replica = replica
        self._activity = activity
        self._stripe = context.state.stripes[stripe_index]
        self._announcer = Announcer(context, activity, stripe_index)
        self._is_slow = False
        # Those of the last step, if this run has saved it and prepared no upload since.
        self._unsent_indexes: IndexRange | None = None
        # Those of that step, and the `collector_id` of its only uploads, none of which was for a loan.
        self._tried: tuple[IndexRange, int] | None = None
        # Until its first upload, that step's `data` and narrow integers. Decoding takes a third of an invitation.
        self._unsent_mass: tuple[bytes, FixedPoint] | None = None
        self._loan: _Loan | None = None
        # Whether a loan of this run lacks its upload after a withdrawal. Further ones could starve the slow trainers.
        self._has_withdrawn = False
        # The newest base of an earlier run's steps, and that run's `StepLog.training_weight`.
        step_count, weight = self._find_open_base(), min(self.log.training_weight, MAX_JOINED_WEIGHT)
        self._previous_cohort = NO_COHORT if step_count is None else Cohort(step_count, weight)
        wait_s = _CRASH_LOOP_ROUNDS * context.clock.period_s * bool(self.log.entries)
        # New settings do not repeat the wait, but a shorter round period shortens it.
        self._offer_at = min(activity.first_offer_times.get(stripe_index, math.inf), context.clock.now + wait_s)
        activity.first_offer_times[stripe_index] = self._offer_at
        # The block count and whether the owner was lost, and the local time since which both are unchanged.
        self._stripe_state, self._unchanged_since = (replica.progress.step_block_count, False), 0.0
        # The most members that this run has seen, and the time until which a step with a budget waits for more.
        self._member_count, self._growing_until = max(1, context.state.join_totals.member_count), -math.inf

    @property
    def log(self) -> StepLog:
        return self._context.state.step_logs[self._stripe.index]

    @property
    def needs_full_batch(self) -> bool:
        context, min_count = self._context, self._context.settings.min_aggregation_count
        threshold = min_count if self._activity.has_budget else max(min_count, MIN_PRIVATE_MEMBER_COUNT)
        return context.has_masked_batches and (
            context.settings.small_batch_policy == "hold"
            or context.state.has_member_count(threshold)
            or not context.clock.is_due(self._growing_until)
        )

    @property
    def is_starved(self) -> bool:
        """Whether its steps wait for a full batch that the stripe's other trainers do not fill."""
        clock, entries = self._context.clock, self.log.entries
        if not entries or self._tracker.route is None or not self.needs_full_batch:
            return False
        return clock.local_time >= max(self._unchanged_since, entries[-1].saved_at) + _STARVED_ROUNDS * clock.period_s

    def list_unlent_entries(self) -> tuple[StepEntry, ...]:
        lent_index = self._find_lent_index()
        return tuple(each for index, each in enumerate(self.log.entries) if index != lent_index)

    def save_step(
        self,
        mass: Float64Array,
        rms: Float64Array,
        peaks: Float64Array,
        weight_units: int,
        update_index: int,
        min_label: int,
        upload_rms: tuple[float, ...],
        base: StepBase,
        has_remainder: bool,
        *,
        is_zero: bool,
    ) -> None:
        """Log `mass`. `rms` and `peaks` are those of each segment's whole tensor. `upload_rms` is `StepEntry.rms`."""
        context, index, bounds = self._context, self._stripe.index, self._stripe.bounds
        branch = self._replica.progress.merged
        is_fine = self._find_fine_segments(branch.values if branch else np.abs(mass))
        steps = np.maximum(compute_training_steps(rms, is_fine), peaks * _MIN_STEP_RATIO)
        if upload_rms:
            is_compressible = get_row_layout(context.state.schema, self._stripe).is_compressible
            steps = np.where(is_compressible, rms * _COMPRESSED_STEP_RATIO, steps)
        steps = np.ldexp(0.5, np.frexp(np.maximum(steps, _MIN_STEP))[1])
        rounded = round_to_fixed_point(mass, bounds, steps, context.rng, is_fine)
        data = encode_fixed_point(rounded, bounds)
        self._unsent_mass = (data, rounded) if rounded.integers.itemsize == 2 and self._tracker.route else None
        # Rounding can add a step, and so can the error of `peaks`.
        peaks = np.where(peaks > 0, (np.ceil(peaks / steps) + 1) * steps, 0.0)
        stop, indexes = max(self.log.issued_label + 1, min_label), (update_index, update_index)
        block_count, saved_at = self._replica.progress.step_block_count, context.clock.local_time
        entry = StepEntry(
            context.state.peer_id,
            stop,
            weight_units,
            data,
            indexes,
            block_count,
            saved_at,
            tuple(steps.tolist()),
            tuple(peaks.tolist()),
            rms=upload_rms,
            base=base,
            has_remainder=has_remainder,
            last_base_step_count=self._activity.get_last_base(context, index),
            is_zero=is_zero,
        )
        context.save_record(StepSaved(index, entry))
        self._unsent_indexes = indexes
        if self._loan is not None and self._find_lent_index() is not None:
            self._loan = replace(self._loan, may_withdraw=False)

    def take_offer(self, offerer: Offerer) -> EntryOffer | None:
        """Return the offer to send now, if any."""
        context, route = self._context, self._tracker.route
        self._drop_unusable_steps()
        self._follow_member_count(is_stopping=offerer.is_stopping)
        stripe_state = self._replica.progress.step_block_count, route is None and self._replica.synced_at is not None
        if stripe_state != self._stripe_state:
            self._stripe_state, self._unchanged_since = stripe_state, context.clock.local_time
        if self._loan and (offerer.is_stopping or self._has_loan_ended(self._loan)):
            self._loan = None
        if route is None or self._replica.synced_at is None or context.state.is_forked:
            return None
        entries, _, header = self._select_unlent_entries()
        previous = self._find_previous_cohort()
        self._save_training_weight(max(route.heartbeat.training_weight, previous.weight))
        if not (offerer.is_stopping or context.clock.is_due(self._offer_at)):
            # The announcement of the next step replaces the owner's row for the saved ones.
            kind, min_weight = self._create_kind(), to_float(header.weight_units)
            return self._announcer.take_offer(offerer, route.heartbeat, [], SumHeader(), kind, min_weight, previous)
        offer = self._announcer.take_offer(
            offerer, route.heartbeat, entries, header, self._create_kind(), 0.0, previous
        )
        if offer is None or not offer.has_update:
            return offer
        self._is_slow = offerer.is_slow
        rms = predict_sparse_rms(context.state, self._stripe.index, combine_rms(self._limit_entries(entries)))
        needs_all_rows = any(each.has_remainder for each in entries)
        # Otherwise the owner would count steps of zeros towards a batch, which would then publish only those.
        offer = replace(offer, has_update=not entries or self._has_update(entries))
        return replace(offer, may_lend=self._may_lend(), step_levels=encode_levels(rms), needs_all_rows=needs_all_rows)

    def prepare_upload(self, collection: Collection) -> Upload | None:
        self._announcer.record_invitation()
        is_repeated = self._loan is not None and self._loan.collection.collection_id == collection.collection_id
        if self._context.state.is_forked or (is_repeated and self._find_lent_index() is None):
            return None
        # A collector invites an author again only after the earlier collection has ended without its step.
        is_retry = [(each.update_indexes, collection.collector_id) for each in self.log.entries] == [self._tried]
        may_lend, self._tried = is_retry or self._may_lend(), None
        if may_lend and not collection.kind.has_lenders:
            self._tried = self.log.entries[0].update_indexes, collection.collector_id
        elif may_lend and not self._is_slow:
            clock, indexes, route = self._context.clock, self.log.entries[0].update_indexes, self._tracker.route
            until = clock.now + clock.staleness_limit_s / 2
            owner_incarnation = route.heartbeat.owner.incarnation if route else None
            self._loan, is_repeated = _Loan(collection, indexes, clock.now, until, owner_incarnation), True
            self._loan = replace(self._loan, may_withdraw=not self._has_withdrawn)
            self._lend_entry(0)
        entries, part, header = (
            self._select_entries(self._find_lent_index() or 0, 1) if is_repeated else self._select_unlent_entries()
        )
        if part is None:
            return None
        self._unsent_indexes = None
        return self._build_upload(collection, entries, part, header)

    def replace_lent_step(self, try_replace_promise: Callable[[Collection, Upload], bool]) -> None:
        """Lend a new step in place of one that has waited for a slow upload, so that the latter can be published."""
        context, loan, unsent = self._context, self._loan, self._unsent_indexes
        if loan is None or loan.tried_indexes == unsent:
            return
        index = int(loan.update_indexes is not None)
        if [each.update_indexes for each in self.log.entries] != [loan.update_indexes] * index + [unsent]:
            return
        self._loan = loan = replace(loan, tried_indexes=unsent)
        if index and context.clock.now < loan.lent_at + _LOAN_REPLACEMENT_ROUNDS * context.clock.period_s:
            return
        entries, part, header = self._select_entries(index, 1)
        # `StepsUploaded` changes a scaled entry, whose commit would then fail.
        if part is None or context.state.is_forked or entries != self._limit_entries(entries):
            return
        upload = self._build_upload(loan.collection, [replace(entries[0], is_lent=True)], part, header)
        if upload is not None and try_replace_promise(loan.collection, upload):
            self._loan = replace(loan, update_indexes=entries[0].update_indexes, lent_at=context.clock.now)
            self._unsent_indexes = None
            self._lend_entry(index)

    def withdraw_lent_step(self, has_promise: Callable[[Collection], bool]) -> None:
        """Offer a lent step again if its author waits for it, since it has not saved or announced another.

        It goes to the batch that asks first. A slow member that takes itself for a lender is invited to no other.
        """
        clock, loan = self._context.clock, self._loan
        if (
            loan is None
            or not loan.may_withdraw
            or self._context.state.announced_step
            or self._find_lent_index() is None
        ):
            return
        if clock.is_due(loan.lent_at + _LOAN_WITHDRAWAL_ROUNDS * clock.period_s) and has_promise(loan.collection):
            self._loan, self._has_withdrawn = replace(loan, update_indexes=None), True

    def _lend_entry(self, index: int) -> None:
        """The entry counts as uploaded, since it must not become stale while the slow members upload."""
        self._context.save_record(StepLent(self._stripe.index, index))
        if self._may_upload(entry := self.log.entries[index]):
            self._mark_uploaded([entry])

    def _build_upload(
        self, collection: Collection, entries: list[StepEntry], part: Part, header: SumHeader
    ) -> Upload | None:
        if (encoded := self._compute_mass(entries, header, collection.kind.projection)) is None:
            return None
        (values, extent), kind = encoded, self._create_kind()
        if not collection.kind.model_digest and self._has_branch_of_loan_owner(collection):
            kind = replace(kind, model_digest=0)
        integers = values if isinstance(values, FixedPoint) else None
        segments = Segments(self._context.get_bounds(collection))
        mass = values.compute_values(segments) if isinstance(values, FixedPoint) else values
        updated = ((np.array(combine_bounds(entries)[1]) > 0) & find_large_segments(self._stripe)).tobytes()
        terms = (Term(part, header.weight_units, mass),)
        # In pairs, the upload can be the rest of a step.
        mass = terms[0].compute_mass()
        commit = partial(self._commit_upload, entries, collection, self.log.remainder)
        integers = integers if part.is_whole else None
        upload = Upload(kind, header, mass, self._has_update(entries), commit, terms, updated, extent, integers)
        return replace(
            upload,
            is_lent=collection.kind.has_lenders and entries[0].is_lent,
            record_exposure=partial(self._record_exposure, [each.update_indexes[1] for each in entries]),
            grid_steps=self._list_own_steps(self._limit_entries(entries), collection.kind.projection),
        )

    def _follow_member_count(self, *, is_stopping: bool) -> None:
        """Phones that are installed together train before all their joins have arrived. A stopping one cannot wait."""
        clock, member_count = self._context.clock, self._context.state.join_totals.member_count
        if member_count > self._member_count and self._activity.has_budget:
            self._member_count = member_count
            self._growing_until = clock.now + min(_GROWTH_WAIT_ROUNDS * clock.period_s, clock.staleness_limit_s / 4)
        if is_stopping:
            self._growing_until = -math.inf

    def _find_open_base(self) -> int | None:
        """Return the newest base of the announced and the pending steps, unless a block has counted its trainers."""
        step_counts = [each.step_counts[self._stripe.index] for each in self._activity.starts[-1:]]
        step_counts += [each.last_base_step_count for each in self.log.entries[-1:]]
        is_open = step_counts and not find_first_cohort(self._replica.progress.cohorts, max(step_counts))
        return max(step_counts) if is_open else None

    def _find_previous_cohort(self) -> Cohort:
        """Return the weight that an earlier run knew to be in progress, while no block has counted it."""
        is_counted = find_first_cohort(self._replica.progress.cohorts, self._previous_cohort.step_count)
        return NO_COHORT if is_counted else self._previous_cohort

    def _save_training_weight(self, weight: float) -> None:
        if weight != self.log.training_weight and self._find_open_base() is not None:
            self._context.write(TrainingWeightSaved(self._stripe.index, weight), False)

    def _has_update(self, entries: list[StepEntry]) -> bool:
        """Zeros hide no other step, and need no batch to hide them."""
        return not all(each.is_zero for each in entries) or len(self.log.remainder) > 0

    def _list_own_steps(self, entries: list[StepEntry], projection: Projection | None) -> tuple[float, ...]:
        """Return the grid step of each segment, or 0 if all members share its grid or it must not be rounded down."""
        branch = self._replica.progress.merged
        reference = branch.values if branch else np.zeros(self._stripe.size, np.int8)
        is_exact = self._find_fine_segments(reference)
        if projection is not None:
            is_exact |= get_row_layout(self._context.state.schema, self._stripe).is_compressible
        return tuple(np.where(is_exact, 0.0, combine_bounds(entries)[0]).tolist())

    def _find_fine_segments(self, reference: Array) -> Array:
        state, index = self._context.state, self._stripe.index
        is_fine: Array = find_fine_segments(state, index, reference) | find_variance_segments(state, index)
        return is_fine

    def _record_exposure(self, update_indexes: list[int]) -> None:
        """The first stripe that exposes a step counts it."""
        self._context.counters["exposed_steps"] += sum(each > self._activity.exposed_index for each in update_indexes)
        self._activity.exposed_index = max(self._activity.exposed_index, *update_indexes)

    def _create_kind(self) -> UploadKind:
        digest = self._replica.progress.origin_digest
        return UploadKind(Lane.STEP, needs_full_batch=self.needs_full_batch, model_digest=digest)

    def _commit_upload(self, entries: list[StepEntry], collection: Collection, remainder: Array) -> bool:
        """Return whether `entries` may still be sent. If so, save that every stripe must publish them.

        `remainder` is that of the log when the upload was prepared.
        """
        saved, projection = [each for each in self.log.entries if each in entries], collection.kind.projection
        if len(saved) < len(entries) or not all(map(self._may_upload, saved)):
            return False
        if projection is not None and projection.divisor:
            has_changed = remainder is not self.log.remainder and len(remainder) + len(self.log.remainder) > 0
            if has_changed and not entries[0].is_lent:
                return False
            self._context.save_record(SparseUploadSent(self._stripe.index, SparseUpload(saved[0].stop, projection)))
        self._mark_uploaded(saved)
        if self._loan is not None and self._loan.collection == collection:
            self._loan = replace(self._loan, update_indexes=saved[0].update_indexes)
            self._has_withdrawn &= not self._loan.may_withdraw
        return True

    def _mark_uploaded(self, entries: list[StepEntry]) -> None:
        if not all(each.upload_stop for each in entries):
            entry_id = EntryId(entries[0].author_id, entries[0].stop - 1, entries[-1].stop)
            for stripe in self._context.state.stripes:
                self._context.save_record(StepsUploaded(stripe.index, entry_id))

    def _compute_mass(
        self, entries: list[StepEntry], header: SumHeader, projection: Projection | None
    ) -> tuple[Float64Array | FixedPoint, bytes] | None:
        """Return the values and the extent of the upload of `entries`, or None if `projection` does not suit them."""
        mass = reduce(add_masses, map(self._take_mass, entries))
        entries = self._limit_entries(entries)
        grid_steps, peaks = map(np.array, combine_bounds(entries))
        # Two values with the grid and the bound of each segment have its extent.
        extent = measure_extent(np.stack([grid_steps, peaks], 1).ravel(), tuple(range(0, 2 * len(peaks) + 1, 2)))
        if projection is None:
            return mass, extent
        if not (rms := combine_rms(entries)):
            return None
        projector, rng = get_projector(self._context.state.schema, self._stripe, projection), self._context.rng
        step_weight = to_float(header.weight_units)
        row_counts = draw_row_counts(projector, mass, step_weight, rng) if projector.has_row_counts else None
        if projection.divisor and not any(entry.is_lent for entry in entries):
            rms = predict_sparse_rms(self._context.state, self._stripe.index, rms)
            if len(self.log.remainder):
                mass += self.log.remainder * np.float64(compute_remainder_factor(self.log, projection.divisor))
        upload = project_upload(projector, mass, np.array(rms), grid_steps, extent, rng)
        if upload is None or row_counts is None:
            return upload
        values = upload[0].compute_values(Segments(projector.mass_bounds))
        return np.concatenate([values, row_counts[0]]), upload[1] + row_counts[1]

    def _take_mass(self, entry: StepEntry) -> Float64Array:
        if self._unsent_mass is None or self._unsent_mass[0] is not entry.data:
            mass = decode_mass(entry.data, self._stripe.bounds)
        else:
            (_, rounded), self._unsent_mass = self._unsent_mass, None
            mass = rounded.compute_values(Segments(self._stripe.bounds))
        count = entry.count_halvings(self._activity.max_weight_units)
        return mass * 2.0**-count if count else mass

    def _limit_entries(self, entries: list[StepEntry]) -> list[StepEntry]:
        """Return `entries` with the weights and bounds of their uploads. `_take_mass` scales the mass of a saved entry.

        A scaled upload is never compressed, since the unsent rows of a sparse block are taken from the saved mass.
        """
        limited = []
        for entry in entries:
            if count := entry.count_halvings(self._activity.max_weight_units):
                steps, peaks = (tuple(x * 2.0**-count for x in each) for each in (entry.grid_steps, entry.peaks))
                weight_units = entry.weight_units >> count
                limited.append(replace(entry, weight_units=weight_units, grid_steps=steps, peaks=peaks, rms=()))
            else:
                limited.append(entry)
        return limited

    def _may_lend(self) -> bool:
        """An earlier upload of the entry might still be published, with rows of the remainder."""
        return [entry.update_indexes for entry in self.log.entries] == [self._unsent_indexes]

    def _select_entries(
        self, lent_count: int, max_count: int = MAX_UPLOAD_STEP_COUNT
    ) -> tuple[list[StepEntry], Part | None, SumHeader]:
        """Several steps of one trainer follow each other, so they count with the weight of the heaviest."""
        ready = list(takewhile(self._may_upload, self.log.entries[lent_count : lent_count + max_count]))
        selection = self.log.select_upload(self._replica.progress.manifest, lent_count, len(ready))
        if selection is None or self._has_unusable_rest():
            return [], None, SumHeader()
        entries, part = selection
        weight_units = max(entry.weight_units for entry in self._limit_entries(entries))
        return entries, part, SumHeader(Manifest.from_parts([part]), weight_units)

    def _select_unlent_entries(self) -> tuple[list[StepEntry], Part | None, SumHeader]:
        lent_index = self._find_lent_index()
        return self._select_entries(0, lent_index) if lent_index else self._select_entries(int(lent_index == 0))

    def _find_lent_index(self) -> int | None:
        lent = self._loan and self._loan.update_indexes
        return next((index for index, each in enumerate(self.log.entries[:2]) if each.update_indexes == lent), None)

    def _has_branch_of_loan_owner(self, collection: Collection) -> bool:
        """A loan that precedes the swarm's first block names no origin, and is added to its owner's branch."""
        writer_ids = {each.header.head.writer_id for each in self._replica.progress.branches.values()}
        loan = self._loan
        return loan is not None and loan.collection == collection and writer_ids == {loan.owner_incarnation}

    def _has_loan_ended(self, loan: _Loan) -> bool:
        route = self._tracker.route
        has_other_owner = route is not None and route.heartbeat.owner.incarnation != loan.owner_incarnation
        is_running = route is not None and loan.collection.collection_id in route.heartbeat.loan_ids
        return has_other_owner or (not is_running and self._context.clock.is_due(loan.until))

    def _has_unusable_rest(self) -> bool:
        """Only pairs adds the rest of a step, and only if merged branches agree on the labels of its parts.

        In a sum of steps from disk format 3, the rest cannot be separated from those that a copy has published.
        """
        manifest = self._replica.progress.manifest
        if self.log.entries[0].has_published_prefix(manifest):
            return True
        rests = Manifest.from_parts(self.log.entries[0].list_rests(manifest))
        return bool(rests) and (self._context.settings.mixing != "pairs" or rests.overlaps(manifest))

    def _may_upload(self, entry: StepEntry) -> bool:
        """The first upload commits all stripes, so it waits until the step's origin and age can be judged."""
        context = self._context
        if entry.has_other_origin:
            return counts_in_any_stripe(context.state, entry)
        if context.clock.is_recent(entry.saved_at):
            is_usable = context.clock.mixed_at is not None
        else:
            is_judged = not self._replica.is_catching_up and has_caught_up(context, self._tracker.route)
            is_usable = is_judged and not is_stale(context, entry)
        return is_usable or is_committed(context.state, entry)

    def _drop_unusable_steps(self) -> None:
        context, index = self._context, self._stripe.index
        for entry in self.log.entries:
            # After a catch-up, every stripe shows whether a copy of this disk has published the step.
            has_mixed = (context.clock.mixed_at or 0.0) > entry.saved_at + context.clock.staleness_limit_s
            if entry.upload_stop and is_discarded(context.state, entry):
                drop_step(context, entry, range(len(context.state.stripes)))
            elif entry.has_other_origin or (has_mixed and is_stale(context, entry)):
                if not is_committed(context.state, entry):
                    drop_step(context, entry, range(len(context.state.stripes)))
                elif has_lost_origin(context.state, entry):
                    drop_step(context, entry, [index])
        while self.log.entries and self._has_unusable_rest():
            drop_step(context, self.log.entries[0], [index])
