"""Turns a model's training progress into saved updates, and loads the peer's estimate under it.

The model is the peer's estimate, plus half of this trainer's unpublished updates, plus the progress since the last one.
While the peer cannot mix, progress is deferred: it stays in the model and the checkpoint, and only the mean of its
intervals is submitted later.
"""

import contextlib
import logging
import math
import secrets
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial

from pushsum.base.arrays import Tensors
from pushsum.errors import BudgetError, InvalidInputError, PeerStateError, PeerUnavailableError, StaleUpdateError
from pushsum.peer.interface import PeerInterface
from pushsum.results import Estimate, Receipt
from pushsum.training.checkpoint import Checkpoint, Deferral, decode_checkpoint, encode_checkpoint
from pushsum.training.completion import run_to_completion
from pushsum.training.divergence import DivergenceGuard
from pushsum.training.interruption import Waiter
from pushsum.training.legacy_rebase import LegacyRebaser
from pushsum.training.local_model import LocalModel
from pushsum.training.peer_monitor import PeerMonitor, UnpublishedUpdate
from pushsum.training.peer_session import PeerSession
from pushsum.training.settings import TrainerSettings

logger = logging.getLogger(__name__)

UpdateCallback = Callable[[Tensors, Receipt], None]


@dataclass(frozen=True, slots=True)
class _Update:
    """Kept until the peer answers, because a retry must repeat the same id and the same data."""

    delta: Tensors
    checkpoint: bytes | None
    generation: int
    base: Estimate | None = None
    # None unless the update is a step.
    step_weight: float | None = None
    # That of the deferred progress in the step, if any.
    deferral_id: str | None = None
    update_id: str = field(default_factory=lambda: f"trainer-{secrets.token_hex(8)}")


class UpdateSaver:
    """`checkpoint` is the one to resume from. `build_checkpoint` returns the trainer's state to save with an update."""

    def __init__(
        self,
        peer: PeerInterface,
        session: PeerSession,
        waiter: Waiter,
        monitor: PeerMonitor,
        local_model: LocalModel,
        settings: TrainerSettings,
        counters: Counter[str],
        checkpoint: Checkpoint,
        build_checkpoint: Callable[[], Checkpoint],
        on_update: UpdateCallback | None,
        legacy_rebaser: LegacyRebaser | None,
    ) -> None:
        self._peer = peer
        self._session = session
        self._waiter = waiter
        self._monitor = monitor
        self._local_model = local_model
        self._settings = settings
        self._counters = counters
        self._build_checkpoint = build_checkpoint
        self._on_update = on_update
        self._legacy_rebaser = legacy_rebaser
        if legacy_rebaser:
            legacy_rebaser.observe_peer(monitor.status, monitor.estimate)
        # That of the estimate from which the model's progress was trained.
        self.generation = monitor.estimate.generation
        self._divergence_guard = DivergenceGuard(settings, checkpoint.recent_steps)
        # The trainer's `step_count` when its progress was last submitted or discarded.
        self._origin_step_count = checkpoint.step_count
        self._deferral_id = checkpoint.deferral_id
        if checkpoint.generation != self.generation:
            self._reset_generation_state()
        if checkpoint.deferral and checkpoint.deferral.generation != self.generation:
            checkpoint = Checkpoint()
        local_model.add_progress(checkpoint.deferred_progress)
        self._loaded_estimate: Estimate | None = monitor.estimate
        self._unsaved_update: _Update | None = None
        self._reported_rebase_index = 0
        self._deferral = checkpoint.deferral
        # The norm of the progress when an interval was last added to `_deferral`.
        self._deferred_norm = self._local_model.measure_progress() if self._deferral else 0.0
        # The intervals that have ended since the interrupt, and are not in `_deferral`.
        self._interrupted_interval_count = 0
        self.start_interval()

    @property
    def is_deferring(self) -> bool:
        return self._deferral is not None

    @property
    def has_unsaved_update(self) -> bool:
        """Whether the peer has not answered an update, which `refresh_state` then retries."""
        return self._unsaved_update is not None

    def start_interval(self) -> None:
        self._base_round_index = self._monitor.estimate.round_index

    def refresh_state(self) -> None:
        """Settle an update whose outcome is unknown, then read the peer's state."""
        if self._unsaved_update:
            self._save_update(self._unsaved_update)
        self._monitor.refresh_state()
        if self._legacy_rebaser:
            self._legacy_rebaser.observe_peer(self._monitor.status, self._monitor.estimate)

    def follow_peer(self, *, is_resuming: bool = False) -> None:
        """Act on the state that was last read: settle an absence that has ended, and load a new estimate.

        With `is_resuming`, the progress is an earlier run's, so its refusal is logged instead of raised.
        """
        monitor = self._monitor
        self._follow_generation()
        self._report_rebases()
        if self._deferral and monitor.can_submit:
            self._local_model.check_model()
            self._submit_deferred_step(is_resuming=is_resuming)
            monitor.refresh_state()
        if monitor.estimate is not self._loaded_estimate:
            self._load_estimate(keep_progress=True)

    def reload_estimate(self) -> None:
        """Overwrite replaced weights with the estimate and the progress, without calling the peer."""
        if self._monitor.estimate is self._loaded_estimate:
            self._load_estimate(keep_progress=True)

    def save_progress(self, timeout_rounds: float, *, is_last: bool = False) -> bool:
        """End an interval. Return False if the progress was discarded as stale or diverged."""
        monitor = self._monitor
        self._local_model.check_model()
        try:
            self.refresh_state()
            monitor.wait_until(lambda: monitor.can_submit or monitor.status.is_throttled, timeout_rounds)
            if monitor.status.is_throttled:
                raise BudgetError("the peer is throttled")
        except (PeerUnavailableError, BudgetError):
            self.defer_interval()
            raise
        if self._follow_generation():
            return False
        self._report_rebases()
        deferral = self._deferral
        is_whole = deferral is None or (deferral.interval_count == 1 and not deferral.unpublished_norm)
        is_stopping = is_last or self._waiter.interrupt_event.is_set()
        if monitor.can_submit or (is_stopping and is_whole and monitor.can_submit_early(is_last=is_last)):
            return self._submit_step()
        self.defer_interval()
        with self._undo_invalid_progress():
            progress = self._local_model.mark_progress_saved()
        update = _Update(self._local_model.create_zero_delta(), self._encode_checkpoint(progress), self.generation)
        is_saved = self._save_update(update)
        self._counters["deferred_updates"] += is_saved
        return is_saved

    def save_last_progress(self, timeout_rounds: float) -> None:
        """End the last interval. If the peer's budget allows no update, save the progress as deferred."""
        try:
            self.save_progress(timeout_rounds, is_last=True)
        except BudgetError:
            if self._session.is_supported:
                self._save_throttled_progress()

    def record_interrupted_interval(self) -> None:
        """End an interval without calling the peer. It counts as a deferred one only if the peer cannot mix."""
        self._interrupted_interval_count += 1

    def defer_interval(self) -> None:
        """Count the training since the last call as one interval, if there was any."""
        monitor = self._monitor
        if monitor.is_alone:
            return
        if self._deferral is None:
            self._deferral_id = secrets.token_hex(8)
        deferral = self._deferral or Deferral(self._base_round_index, generation=self.generation)
        previous_norm, self._deferred_norm = self._deferred_norm, self._local_model.measure_progress()
        new_count = max(self._interrupted_interval_count, self._deferred_norm != previous_norm)
        self._interrupted_interval_count = 0
        if self._waiter.interrupt_event.is_set() and monitor.is_mixing_on_time:
            # Only the interrupt has kept this training from being submitted whole.
            new_count = 0
        # A throttled peer is not cut off: its handover publishes the earlier updates.
        is_cut_off = not (monitor.is_mixing or monitor.status.is_throttled)
        self._deferral = replace(
            deferral,
            interval_count=max(1, deferral.interval_count + new_count),
            unpublished_norm=deferral.unpublished_norm or (monitor.measure_unpublished() if is_cut_off else 0.0),
        )

    def _follow_generation(self) -> bool:
        """Return whether the peer is in a new generation. Its model then replaces the old one and all progress."""
        if self._monitor.estimate.generation == self.generation:
            return False
        self._load_estimate(keep_progress=False)
        return True

    def _save_throttled_progress(self) -> None:
        self.defer_interval()
        with self._undo_invalid_progress():
            progress = self._local_model.mark_progress_saved()
        if (update := self._unsaved_update) and update.step_weight is not None:
            progress = {name: values + update.delta[name] for name, values in progress.items()}
            if update.base and self._deferral:
                self._deferral = replace(self._deferral, base_round_index=update.base.round_index)
        has_progress = any(values.any() for values in progress.values())
        checkpoint = self._encode_checkpoint(progress if has_progress else None)
        try:
            self._session.run_write(partial(self._peer.save_checkpoint, checkpoint))
        except BudgetError as error:
            logger.warning("the steps since the last update are not saved: %s", error)

    def _submit_deferred_step(self, *, is_resuming: bool) -> None:
        try:
            self._submit_step()
        except InvalidInputError as error:
            if not is_resuming:
                raise
            logger.warning("dropped the progress that an earlier run had deferred: %s", error)
            self._counters["diverged_updates"] += 1

    def _submit_step(self) -> bool:
        scale, base_round_index, total_step_count = 1.0, self._base_round_index, self._build_checkpoint().step_count
        step_count = total_step_count - self._origin_step_count
        if self._deferral and not self._monitor.is_alone:
            self.defer_interval()
            scale = 1 / self._deferral.interval_count
            if self._deferral.unpublished_norm and self._deferred_norm:
                scale = max(0.0, scale - self._deferral.unpublished_norm / self._deferred_norm)
            base_round_index = self._deferral.base_round_index
            step_count = min(total_step_count, self._settings.steps_per_update)
        if self._drop_diverged_step(scale, step_count):
            return False
        checkpoint, self._origin_step_count = self._encode_checkpoint(), total_step_count
        self._interrupted_interval_count = 0
        if scale != 1:
            self._counters["scaled_updates"] += 1
        # With no other peer the estimate has not moved, so the base is never outdated.
        base = None if self._monitor.is_alone else Estimate({}, base_round_index, is_current=True)
        with self._undo_invalid_progress():
            delta = self._local_model.compute_step(scale)
            deferral_id = self._deferral_id if self._deferral else None
            update = _Update(delta, checkpoint, self.generation, base, self._build_checkpoint().weight, deferral_id)
            run_to_completion(lambda: self._take_step(update))
            return self._save_update(update)

    def _take_step(self, update: _Update) -> None:
        """Move the progress from the model to `update`. It must never be in both, or in neither."""
        self._local_model.clear_progress()
        self._unsaved_update = update
        self._deferral = self._loaded_estimate = None
        self._base_round_index = self._monitor.estimate.round_index

    def _drop_diverged_step(self, scale: float, step_count: int) -> bool:
        """Return whether `scale` times the progress is over the limit, and if so reset the model and its optimizer."""
        norm, model_norm = self._local_model.measure_parameter_norms()
        norm *= scale
        if not math.isfinite(norm):
            # `take_step` raises an error that names the tensor.
            return False
        if norm <= (limit := self._divergence_guard.compute_limit(model_norm, step_count)):
            self._divergence_guard.record_step(norm, model_norm, step_count)
            return False
        logger.warning(
            "dropped a diverged step: its L2 norm is %.3g, and the limit is %.3g; "
            "lower the learning rate, or raise max_step_ratio=%g if such steps are intended",
            norm,
            limit,
            self._settings.max_step_ratio,
        )
        self._counters["diverged_updates"] += 1
        self._divergence_guard.record_drop()
        self._reset_training_state()
        return True

    def _reset_training_state(self) -> None:
        """Discard the progress, and the optimizer state, whose momentum would repeat it."""
        self._load_estimate(keep_progress=False)
        self._local_model.reset_optimizer_state()

    def _reset_generation_state(self) -> None:
        self._divergence_guard.clear_steps()
        self._local_model.reset_optimizer_state()

    @contextlib.contextmanager
    def _undo_invalid_progress(self) -> Iterator[None]:
        """Reset the model if the progress is not finite or is over max_update_norm, so that the caller can go on."""
        try:
            yield
        except InvalidInputError:
            self._reset_training_state()
            raise

    def _encode_checkpoint(self, deferred_progress: Tensors | None = None) -> bytes:
        recent_steps = tuple(self._divergence_guard.recent_steps)
        checkpoint = replace(self._build_checkpoint(), generation=self.generation, recent_steps=recent_steps)
        checkpoint = replace(checkpoint, deferral_id=self._deferral_id)
        if deferred_progress:
            checkpoint = replace(checkpoint, deferral=self._deferral, deferred_progress=deferred_progress)
        return encode_checkpoint(checkpoint)

    def _save_update(self, update: _Update) -> bool:
        """Return False if the peer refused `update` as stale. After other errors it is kept for a retry."""
        self._unsaved_update = update
        try:
            receipt = self._session.run_write(
                partial(
                    self._peer.submit_update,
                    update.delta,
                    update_id=update.update_id,
                    base=update.base,
                    as_step=update.step_weight is not None,
                    checkpoint=update.checkpoint,
                    step_weight=update.step_weight,
                    generation=update.generation,
                ),
                partial(self._check_deferral, update),
            )
        except BudgetError:
            self._monitor.refresh_state()
            raise
        except PeerStateError as error:
            # Another caller is suspending the peer, which then either stops or resumes.
            raise PeerUnavailableError(str(error)) from error
        except (InvalidInputError, StaleUpdateError) as error:
            self._unsaved_update = None
            if isinstance(error, InvalidInputError):
                raise
            # With a budget, this is the usual end of an interval that a dormant period has interrupted.
            level = logging.WARNING if self._monitor.status.budget_remaining_s is None else logging.INFO
            logger.log(level, "discarded the local progress: %s", error)
            self._counters["stale_updates"] += 1
            self._load_estimate(keep_progress=False)
            return False
        self._unsaved_update = None
        if update.step_weight is not None and receipt.generation == self._monitor.estimate.generation:
            self._monitor.unpublished.append(UnpublishedUpdate(update.delta, receipt, self._waiter.read_clock()))
        self._report_update(update.delta, receipt)
        return True

    def _check_deferral(self, update: _Update) -> None:
        """Raise StaleUpdateError if another trainer has already submitted the deferred progress in `update`."""
        if update.deferral_id:
            saved = decode_checkpoint(self._waiter.run_call(self._peer.get_checkpoint))
            if saved.deferral_id == update.deferral_id and saved.deferral is None:
                raise StaleUpdateError("another trainer on this peer has already submitted the deferred progress")

    def _load_estimate(self, *, keep_progress: bool) -> None:
        offset: Tensors = {}
        for update in self._monitor.unpublished:
            offset = {name: each + offset.get(name, 0) for name, each in update.delta.items()}
        self._local_model.load_estimate(self._monitor.estimate.tensors, keep_progress=keep_progress, offset=offset)
        self._loaded_estimate = self._monitor.estimate
        if not keep_progress:
            self._interrupted_interval_count = 0
            self._deferral, self._origin_step_count = None, self._build_checkpoint().step_count
        if self._loaded_estimate.generation != self.generation:
            self.generation = self._loaded_estimate.generation
            logger.info("loaded generation %d, and discarded the local progress", self.generation)
            self._reset_generation_state()
            self.start_interval()

    def _report_rebases(self) -> None:
        """Count the updates that the peer has saved for rebases, pass them to `on_update`, and acknowledge them."""
        peer, run_call = self._peer, self._waiter.run_call
        while self._monitor.status.unacknowledged_rebase_count and (rebase := run_call(peer.get_rebase)):
            if (index := rebase.receipt.update_index) != self._reported_rebase_index:
                self._reported_rebase_index = index
                self._counters["rebases"] += not rebase.is_correction
                self._report_update(rebase.delta, rebase.receipt)
            run_call(partial(peer.configure_rebase, is_enabled=self._settings.rebase, acknowledged_index=index))
        if self._legacy_rebaser:
            self._save_legacy_rebase(self._legacy_rebaser)

    def _save_legacy_rebase(self, rebaser: LegacyRebaser) -> None:
        monitor, steps = self._monitor, self._divergence_guard.recent_steps
        unpublished_norm = max(steps[-1].norm if steps else 0, self._deferral.unpublished_norm if self._deferral else 0)
        if (delta := rebaser.take_delta(monitor.status, monitor.estimate, unpublished_norm)) is None:
            return
        try:
            self._counters["rebases"] += self._save_update(_Update(delta, None, self.generation))
        except InvalidInputError as error:
            logger.warning("skipped the rebase, which the peer's process of release 0.3 has refused: %s", error)

    def _report_update(self, delta: Tensors, receipt: Receipt) -> None:
        self._counters["updates"] += 1
        if self._on_update:
            self._on_update(delta, receipt)
