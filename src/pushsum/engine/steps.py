"""This peer's training steps, across all stripes."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.joins import MAX_JOIN_VERSION
from pushsum.accounts.records import StepAnnounced, StepGapLeft, StepsUploaded
from pushsum.accounts.step_log import MAX_PENDING_STEP_COUNT
from pushsum.accounts.step_remainder import can_move_remainder, is_remainder_overdue
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.device_limits import DeviceLimits
from pushsum.base.weights import to_float, to_units
from pushsum.codec.fixed_point import Segments
from pushsum.compression.rows import MIN_MODEL_SIZE
from pushsum.engine.stripe import StripeInstance
from pushsum.errors import StepQueueFullError
from pushsum.progress.activity import Activity, is_untrained
from pushsum.progress.small_values import may_compress
from pushsum.progress.step_author import MIN_PRIVATE_MEMBER_COUNT
from pushsum.progress.step_compression import fits_levels
from pushsum.progress.step_staleness import drop_step, is_committed
from pushsum.roster.context import Context
from pushsum.roster.join_gossip import JoinGossip
from pushsum.tensors.arithmetic import compute_rms

# A change of the map of joins goes to every peer, so a step weight that varies less is not recorded there.
_MAX_STEP_WEIGHT_RATIO = 4
# That of a trainer or a job that is given no `weight`.
_DEFAULT_WEIGHT = 1.0


class Steps:
    def __init__(
        self, context: Context, stripes: Sequence[StripeInstance], joins: JoinGossip, activity: Activity, min_label: int
    ) -> None:
        self._context = context
        self._stripes = stripes
        self._joins = joins
        self._activity = activity
        self._min_label = min_label
        activity.resume_pending_steps(context.state, context.clock.now)
        self._save_extended_announcement()

    @property
    def origin_change_count(self) -> int:
        return sum(log.origin_change_count for log in self._context.state.step_logs)

    @property
    def last_label(self) -> tuple[int, int]:
        """The author id and the stop of the step that was saved last, which are equal in all stripes."""
        return self._context.state.peer_id, self._context.state.step_logs[0].issued_label

    @property
    def _is_full(self) -> bool:
        return any(len(log.entries) >= MAX_PENDING_STEP_COUNT for log in self._context.state.step_logs)

    @property
    def _has_caught_up(self) -> bool:
        """Whether this process has had the swarm's steps. An earlier engine of it shows only in the clock."""
        clock, run_time_s = self._context.clock, self._context.connections.run_time_s
        has_mixed = clock.mixed_at is not None and clock.mixed_at > clock.local_time - run_time_s
        return has_mixed or all(each.replica.synced_at not in (None, -math.inf) for each in self._stripes)

    def find_remainder_weight(self) -> float | None:
        """Return the weight for a step of zeros, if one must be saved now so that the remainder is published."""
        state = self._context.state
        if any(log.entries for log in state.step_logs) or not any(map(can_move_remainder, state.step_logs)):
            return None
        return state.joins[state.join_id].step_weight or to_float(state.weight_units)

    def compute_kept_fraction(self, update_index: int, author_id: int, stop: int) -> float:
        """Return the fraction of a published step, which has that label, that no other origin has replaced."""
        state = self._context.state
        is_discarded = [
            bool(log.origin_change_count or (progress.merged and progress.merged.header.discarded))
            and log.find_entry(update_index) is None
            and log.find_factor(update_index) != 0
            and not progress.has_step(author_id, stop)
            for progress, log in zip(state.progress, state.step_logs, strict=True)
        ]
        if not any(is_discarded):
            return 1.0
        # The other stripes have usually dropped it. Once their logs have forgotten it, that is assumed.
        sizes = [
            stripe.size * (log.find_factor(update_index) != 0 and not log.has_forgotten(update_index))
            for stripe, log in zip(state.stripes, state.step_logs, strict=True)
        ]
        return sum(size for size, each in zip(sizes, is_discarded, strict=True) if not each) / max(1, sum(sizes))

    def apply_limits(self, limits: DeviceLimits) -> None:
        """Drop the steps that exceed `limits`, and lower the recorded step weight. A renewal can have changed those.

        A step that another stripe may have published stays, and its further uploads are scaled down.
        """
        state = self._context.state
        self._activity.max_weight_units = None if limits.max_weight is None else to_units(limits.max_weight)
        for index in range(len(self._stripes)):
            for entry in state.step_logs[index].entries:
                if not limits.find_violation(entry.weight_units):
                    continue
                if is_committed(state, entry):
                    entry_id = EntryId(entry.author_id, entry.stop - 1, entry.stop)
                    self._context.save_record(StepsUploaded(index, entry_id, is_scaled=True))
                else:
                    drop_step(self._context, entry, range(len(self._stripes)))
        if (join := state.joins.get(state.join_id)) and limits.max_weight and join.step_weight > limits.max_weight:
            self._record_step_weight(limits.max_weight)

    def announce_training(self, step_weight: float, max_weight: float | None = None) -> None:
        """Count in the divisor of other trainers' steps from now on, although this peer has yet to save one.

        A `step_weight` of 0 withdraws that. Before its first step, the default weight stands for the swarm's mean.
        """
        state, totals = self._context.state, self._context.state.join_totals
        if step_weight == _DEFAULT_WEIGHT and totals.trainer_count and is_untrained(state):
            mean_weight = to_float(totals.step_weight_units) / totals.trainer_count
            step_weight = max(step_weight, min(mean_weight, max_weight or mean_weight))
        self._activity.record_announcement(self._context, step_weight)
        if (announced := self._activity.build_announced_step(self._context.clock)) != state.announced_step:
            self._context.save_record(StepAnnounced(announced))
        self._context.clock.schedule(self._context.clock.now)

    def has_base_expired(self, base_round_index: int | None) -> bool:
        """Return whether a step from that base was announced, and has outlasted its announcement."""
        now = self._context.clock.now
        return base_round_index is not None and self._activity.has_base_expired(now, base_round_index)

    def limit_weight(self, step_weight: float, base_round_index: int | None) -> float:
        """Return the weight that `save_step` would give a step now."""
        is_connected = all(each.tracker.route for each in self._stripes)
        return self._activity.limit_weight(self._context, step_weight, base_round_index, is_connected=is_connected)

    def save_step(
        self,
        delta: Array,
        update_index: int,
        step_weight: float,
        *,
        compress: bool = False,
        base_round_index: int | None = None,
        needs_all_rows: bool = False,
    ) -> float:
        """Save a training step, and return the scale that it would have with the divisors of the last blocks.

        With `compress`, a block may have it rounded, and leave rows of it to this peer's later steps. A step
        that cannot be sparse, or has `needs_all_rows`, takes all such rows along.
        """
        if self._is_full:
            raise StepQueueFullError(
                f"the peer has {MAX_PENDING_STEP_COUNT} unpublished steps, which is the limit; nothing was saved. "
                "Retry once Status.mixed_update_index has grown, or add this delta to the next step"
            )
        bases = self._activity.find_bases(self._context, step_weight, base_round_index)
        next_weight, step_weight = step_weight, self.limit_weight(step_weight, base_round_index)
        context, state, weight_units = self._context, self._context.state, to_units(step_weight)
        bounds = state.schema.bounds
        compress = compress and context.settings.mixing != "pairs" and state.schema.size >= MIN_MODEL_SIZE
        compress = compress and may_compress(state, delta)
        is_sparse = compress and context.settings.step_rows == "sparse" and not needs_all_rows
        has_remainders = [
            can_move_remainder(log) and (not is_sparse or is_remainder_overdue(log)) for log in state.step_logs
        ]
        if any(has_remainders):
            delta = self._add_remainders(delta, step_weight, has_remainders)
        rms = compute_rms(delta, bounds) * step_weight
        peaks = Segments(bounds).compute_peaks(delta).astype(np.float64) * step_weight
        upload_rms = tuple(rms.tolist()) if compress and fits_levels(state, rms) else ()
        if not self._has_caught_up and state.step_logs[0].issued_label < self._min_label:
            context.save_record(StepGapLeft(self._min_label))
        for stripe, base, has_remainder in zip(self._stripes, bases, has_remainders, strict=True):
            # With the base of the remainder's steps, the divisor is at least the cohort of their block.
            step_count = stripe.step_author.log.remainder_step_count if has_remainder else base.step_count
            mass, tensors = (
                np.multiply(stripe.layout.select(delta), step_weight, dtype=np.float64),
                stripe.layout.tensor_range,
            )
            stripe.step_author.save_step(
                mass,
                rms[tensors],
                peaks[tensors],
                weight_units,
                update_index,
                self._min_label,
                upload_rms[tensors],
                replace(base, step_count=step_count),
                has_remainder,
                is_zero=not peaks.any(),
            )
        self._activity.record_step(context, next_weight)
        self._activity.saved_times.put(update_index, context.clock.now)
        if state.peer_id == state.join_id and state.join_totals.member_count >= MIN_PRIVATE_MEMBER_COUNT:
            # No privacy rule of such a swarm counts trainers, so the others can wait for the block with this step.
            self._joins.mark_trainers(np.array([state.join_id], np.uint64))
        join = state.joins[state.join_id]
        if not next_weight / _MAX_STEP_WEIGHT_RATIO <= join.step_weight <= next_weight * _MAX_STEP_WEIGHT_RATIO:
            self._record_step_weight(next_weight)
        context.clock.schedule(context.clock.now)
        return self._compute_scale(step_weight, self._predict_factors(step_weight))

    def record_outcome(self, update_index: int, *, is_published: bool) -> None:
        """Count the latency of a step that has left every stripe's log."""
        if (saved_at := self._activity.saved_times.pop(update_index, None)) is not None and is_published:
            latency_ms = round(1000 * (self._context.clock.now - saved_at))
            self._context.counters.update(steps_published=1, step_publish_milliseconds=latency_ms)

    def is_step_pending(self, update_index: int) -> bool:
        """Return whether any stripe has yet to publish or drop the step with `update_index`, or an earlier one."""
        return any(
            log.entries[0].update_indexes[0] <= update_index for log in self._context.state.step_logs if log.entries
        )

    def list_pending_indexes(self) -> set[int]:
        """Return the update indexes of the steps that any stripe has yet to publish or drop."""
        ranges = {entry.update_indexes for log in self._context.state.step_logs for entry in log.entries}
        return {index for first, last in ranges for index in range(first, last + 1)}

    def get_step_scale(self, update_index: int, step_weight: float) -> float:
        """Return the scale of a step that has left every log. A stripe's last divisor stands in for an unknown one."""
        factors = [log.find_factor(update_index) for log in self._context.state.step_logs]
        pairs = zip(factors, self._predict_factors(step_weight), strict=True)
        return self._compute_scale(step_weight, [predicted if each is None else each for each, predicted in pairs])

    def is_scale_exact(self, update_index: int) -> bool:
        """Return whether `get_step_scale` has no guess."""
        logs = self._context.state.step_logs
        return not any(log.find_factor(update_index) is None or update_index in log.uncertain_indexes for log in logs)

    def is_step_dropped(self, update_index: int) -> bool:
        """Return whether any stripe has recently dropped that whole step."""
        return any(log.find_factor(update_index) == 0 for log in self._context.state.step_logs)

    def find_released_index(self, update_count: int) -> int:
        """Return the index up to which the next step need not wait for any of this disk's `update_count` updates.

        Those are published or lent, or steps whose stripes lack a full batch while this peer offers nothing in another.
        Trainers that all waited for such steps could each lack other stripes, and so fill no batch.
        """
        authors = [each.step_author for each in self._stripes]
        is_deadlocked = any(each.is_starved for each in authors) and not all(each.log.entries for each in authors)
        ranges = [each for stripe in self._stripes for each in stripe.author.list_unpublished_indexes()]
        if self._context.has_masked_batches and self._context.settings.small_batch_policy == "hold":
            # Plain updates may never get a full batch. The join has the index 0.
            ranges = [each for each in ranges if not each[0]]
        if not is_deadlocked or self._is_full:
            ranges += [entry.update_indexes for author in authors for entry in author.list_unlent_entries()]
        indexes = [each.ownership.own_blocks.find_first_unreplicated() for each in self._stripes]
        indexes += [first for first, _ in ranges]
        return max(0, min((each - 1 for each in indexes if each is not None), default=update_count))

    def _save_extended_announcement(self) -> None:
        """New settings can extend it, and a later run resumes it only until the saved `expires_at`."""
        clock, saved = self._context.clock, self._context.state.announced_step
        announced = self._activity.build_announced_step(clock)
        # With equal settings, counting its age in whole rounds adds under a round.
        if saved and announced and announced.expires_at > saved.expires_at + clock.period_s:
            self._context.save_record(StepAnnounced(announced))

    def _predict_factors(self, step_weight: float) -> list[float]:
        divisors = (each.merged.header.divisor if each.merged else 0.0 for each in self._context.state.progress)
        return [1 / max(step_weight, each) for each in divisors]

    def _record_step_weight(self, step_weight: float) -> None:
        join = self._context.state.joins[join_id := self._context.state.join_id]
        version = min(join.version + 2, MAX_JOIN_VERSION - 1)
        self._joins.merge_joins({join_id: replace(join, version=version, step_weight=step_weight)})

    def _add_remainders(self, delta: Array, step_weight: float, has_remainders: Sequence[bool]) -> Float64Array:
        state, total = self._context.state, delta.astype(np.float64)
        for stripe, log, has_remainder in zip(state.stripes, state.step_logs, has_remainders, strict=True):
            if has_remainder:
                stripe.select(total)[:] += log.remainder / np.float64(step_weight)
        return total

    def _compute_scale(self, step_weight: float, factors: Sequence[float]) -> float:
        """Return the scale of an update that moves the estimate as far as a step with the stripes' `factors`."""
        state = self._context.state
        weights = (max(state.get_weight_units(each.index), state.weight_units) for each in state.stripes)
        terms = (
            factor * units * each.size for factor, units, each in zip(factors, weights, state.stripes, strict=True)
        )
        # 14 digits drop the rounding error of `factors`, so that a lone trainer's scale is exactly 1.
        return float(f"{step_weight * sum(terms) / (state.weight_units * state.schema.size):.14g}")
