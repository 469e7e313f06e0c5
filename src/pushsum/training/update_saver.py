"""Turns a model's training progress into saved steps, and loads the peer's estimate under it.

The model is the peer's estimate, plus half of the one step that may be unpublished, plus the progress since that step.
While the peer takes no further step, progress is deferred: it stays in the model and the checkpoint, and the mean of
its intervals is submitted later.
"""

import contextlib
import logging
import math
import secrets
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial

from pushsum.base.arrays import Tensors
from pushsum.errors import BudgetError, InvalidInputError, PeerStateError, PeerUnavailableError, StaleUpdateError
from pushsum.peer.interface import PeerInterface
from pushsum.results import Estimate, Receipt
from pushsum.training.checkpoint import Checkpoint, Deferral, decode_checkpoint, encode_checkpoint
from pushsum.training.completion import run_to_completion
from pushsum.training.divergence import DivergenceGuard
from pushsum.training.interruption import Waiter
from pushsum.training.local_model import LocalModel
from pushsum.training.peer_monitor import PeerMonitor
from pushsum.training.peer_session import PeerSession
from pushsum.training.rounding import compute_total_norm
from pushsum.training.settings import TrainerSettings

logger = logging.getLogger(__name__)

UpdateCallback = Callable[[Tensors, Receipt], None]


@dataclass(frozen=True, slots=True)
class _Step:
    """Kept until the peer answers, because a retry must repeat the same id and the same data."""

    delta: Tensors
    checkpoint: bytes
    generation: int
    # The round of the estimate from which it was trained, and the later one from which its age counts.
    base_round_indexes: tuple[int, int] | None
    weight: float | None
    # That of the deferred progress in the step, if any.
    deferral_id: str | None
    update_id: str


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
        # That of the estimate from which the model's progress was trained.
        self.generation = monitor.estimate.generation
        self._origin_change_count = monitor.status.origin_change_count
        self._divergence_guard = DivergenceGuard(settings, checkpoint.recent_steps)
        # The trainer's `step_count` when its progress was last submitted or discarded.
        self._origin_step_count = checkpoint.step_count
        self._deferral_id = checkpoint.deferral_id
        if checkpoint.generation != self.generation:
            self._reset_generation_state()
            monitor.count_replaced_steps(checkpoint.open_step_ids)
        else:
            monitor.resume_steps(checkpoint.open_step_ids)
        if checkpoint.deferral and not self._can_resume(checkpoint.deferral):
            checkpoint = Checkpoint()
        local_model.add_progress(checkpoint.deferred_progress)
        self._loaded_estimate: Estimate | None = monitor.estimate
        self._unsaved_step: _Step | None = None
        self._deferral = checkpoint.deferral
        # The norm of the progress when an interval was last added to `_deferral`.
        self._deferred_norm = self._local_model.measure_progress() if self._deferral else 0.0
        # The intervals that have ended since the interrupt, and are not in `_deferral`.
        self._interrupted_interval_count = 0
        self._set_base(self._deferral.base_round_index if self._deferral else monitor.estimate.round_index)

    @property
    def is_deferring(self) -> bool:
        return self._deferral is not None

    @property
    def has_unsaved_step(self) -> bool:
        """Whether the peer has not answered a step, which `refresh_state` then retries."""
        return self._unsaved_step is not None

    def start_interval(self) -> None:
        """Make the estimate the base of the next step, unless that has deferred progress with an older base."""
        if self._deferral is None:
            self._set_base(self._monitor.estimate.round_index)

    def refresh_state(self) -> None:
        """Settle a step whose outcome is unknown, then read the peer's state."""
        if self._unsaved_step:
            self._save_step(self._unsaved_step)
        self._monitor.refresh_state()

    def follow_peer(self, *, is_resuming: bool = False) -> None:
        """Act on the state that was last read: submit deferred progress if possible, and load a new estimate.

        With `is_resuming`, the progress is an earlier run's, so its refusal is logged instead of raised.
        """
        monitor = self._monitor
        self._follow_replaced_model()
        self._discard_stale_deferral()
        if self._deferral and monitor.can_submit:
            self.submit_deferred_step(is_resuming=is_resuming)
            monitor.refresh_state()
        if monitor.estimate is not self._loaded_estimate:
            self._load_estimate(keep_progress=True)

    def reload_estimate(self) -> None:
        """Overwrite replaced weights with the estimate and the progress, without calling the peer."""
        if self._monitor.estimate is self._loaded_estimate:
            self._load_estimate(keep_progress=True)

    def save_progress(self, timeout_rounds: float) -> bool:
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
        if self._follow_replaced_model():
            self._counters["stale_updates"] += 1
            return False
        if monitor.can_submit:
            return self._submit_step()
        self._save_deferred_progress()
        self._counters["deferred_updates"] += 1
        return True

    def submit_deferred_step(self, *, is_resuming: bool) -> None:
        """Submit the deferred progress, even behind an unpublished step. `follow_peer` describes `is_resuming`."""
        self._local_model.check_model()
        try:
            self._submit_step()
        except InvalidInputError as error:
            if not is_resuming:
                raise
            logger.warning("dropped the progress that an earlier run had deferred: %s", error)
            self._counters["diverged_updates"] += 1

    def submit_progress(self, exact_progress: Tensors | None) -> bool:
        """Save the progress as one step, even behind an unpublished one. Return False if it was discarded.

        `exact_progress`, if given, is the progress without the rounding of the model's dtypes.
        """
        self._local_model.check_model()
        self._monitor.refresh_state()
        if self._follow_replaced_model():
            self._counters["stale_updates"] += 1
            return False
        return self._submit_step(exact_progress)

    def discard_progress(self) -> None:
        self._load_estimate(keep_progress=False)

    def discard_refused_step(self) -> None:
        """Do not retry the step for which the peer has raised BudgetError."""
        self._unsaved_step = None

    def save_state(self) -> None:
        """Save the trainer's state without a step. It must have no deferred progress."""
        self._save_checkpoint(self._encode_checkpoint())

    def save_last_progress(self) -> None:
        """End the last interval without waiting. If the peer's budget allows no step, save the progress as deferred."""
        try:
            self.save_progress(0.0)
        except BudgetError:
            try:
                self._save_deferred_progress()
            except BudgetError as error:
                logger.warning("the steps since the last update are not saved: %s", error)

    def record_interrupted_interval(self) -> None:
        """End an interval without calling the peer. It counts as a deferred one only if the peer cannot mix."""
        self._interrupted_interval_count += 1

    def defer_interval(self) -> None:
        """Count the training since the last call as one interval, if there was any."""
        monitor = self._monitor
        # With `hold`, a sole member's step stays unpublished too.
        if monitor.is_alone and monitor.can_submit:
            return
        if self._deferral is None:
            self._deferral_id = secrets.token_hex(8)
        deferral = self._deferral or Deferral(0, 0, 0.0, self.generation, self._origin_change_count)
        previous_norm, self._deferred_norm = self._deferred_norm, self._local_model.measure_progress()
        new_count = max(self._interrupted_interval_count, self._deferred_norm != previous_norm)
        self._interrupted_interval_count = 0
        if self._waiter.interrupt_event.is_set() and monitor.is_mixing_on_time:
            # Only the interrupt has kept this training from being submitted whole.
            new_count = 0
        unpublished_norm = deferral.unpublished_norm
        # A throttled peer is not cut off: its handover publishes the earlier step.
        if monitor.pending_step and monitor.is_cut_off and not (unpublished_norm or monitor.status.is_throttled):
            unpublished_norm = compute_total_norm(monitor.pending_step.delta)
        interval_count = max(1, deferral.interval_count + new_count)
        self._deferral = replace(
            deferral,
            base_round_index=self._get_base_round_index(),
            interval_count=interval_count,
            unpublished_norm=unpublished_norm,
            rollback_count=monitor.status.rollback_count,
        )

    def _can_resume(self, deferral: Deferral) -> bool:
        """Return whether an earlier run's progress is of the present model, and on this disk only."""
        if (deferral.generation, deferral.origin_change_count) != (self.generation, self._origin_change_count):
            return False
        if is_copy := deferral.rollback_count not in (None, self._monitor.status.rollback_count):
            self._record_stale_progress("the data directory is a copy, whose original may submit it")
        return not is_copy

    def _discard_stale_deferral(self) -> None:
        """Do so as soon as the estimate is current. Later training would get the old base, and be refused with it."""
        monitor, limit_rounds = self._monitor, self._monitor.status.staleness_limit_rounds
        age_rounds = monitor.estimate.round_index - self._get_base_round_index()
        if self._deferral and monitor.is_mixing and not monitor.is_alone and age_rounds > limit_rounds:
            self._record_stale_progress(
                f"its base is {age_rounds} rounds old; staleness_limit_rounds is {limit_rounds}"
            )
            self._load_estimate(keep_progress=False)

    def _record_stale_progress(self, reason: object) -> None:
        # With a budget, this is the usual end of an interval that a dormant period has interrupted.
        level = logging.WARNING if self._monitor.status.budget_remaining_s is None else logging.INFO
        logger.log(level, "discarded the local progress: %s", reason)
        self._counters["stale_updates"] += 1

    def _set_base(self, round_index: int) -> None:
        self._start_round_index = round_index
        self._base_round_offset = round_index - self._monitor.blocked_round_count

    def _get_base_round_index(self) -> int:
        """Return the round from which the age of the progress counts."""
        monitor = self._monitor
        return min(self._base_round_offset + monitor.blocked_round_count, monitor.estimate.round_index)

    def _follow_replaced_model(self) -> bool:
        """Return whether the peer's model has a new generation or origin. It then replaces all progress too."""
        change_count = self._monitor.status.origin_change_count
        if self._monitor.estimate.generation != self.generation:
            self._load_estimate(keep_progress=False)
        elif change_count > self._origin_change_count:
            logger.warning("discarded the local progress: the swarm has trained from another initial model")
            self._load_estimate(keep_progress=False)
            self._reset_generation_state()
        else:
            self._origin_change_count = change_count
            return False
        self._origin_change_count = change_count
        return True

    def _save_deferred_progress(self) -> None:
        """Save the progress in the checkpoint, with that of a step that the peer's budget has refused."""
        self.defer_interval()
        with self._undo_invalid_progress():
            progress = self._local_model.mark_progress_saved()
        if step := self._unsaved_step:
            progress = {name: values + step.delta[name] for name, values in progress.items()}
            if step.base_round_indexes and self._deferral:
                self._deferral = replace(self._deferral, base_round_index=step.base_round_indexes[1])
        has_progress = any(values.any() for values in progress.values())
        self._save_checkpoint(self._encode_checkpoint(progress if has_progress else None))

    def _save_checkpoint(self, checkpoint: bytes) -> None:
        with _convert_state_error():
            self._session.run_write(partial(self._peer.save_checkpoint, checkpoint))

    def _submit_step(self, exact_progress: Tensors | None = None) -> bool:
        scale, state = 1.0, self._build_checkpoint()
        total_step_count = state.step_count
        step_count = total_step_count - self._origin_step_count
        if self._deferral and not self._monitor.is_alone:
            self.defer_interval()
            scale = 1 / self._deferral.interval_count
            if self._deferral.unpublished_norm and self._deferred_norm:
                scale = max(0.0, scale - self._deferral.unpublished_norm / self._deferred_norm)
            step_count = min(total_step_count, self._settings.steps_per_update)
        if self._drop_diverged_step(scale, step_count):
            return False
        update_id = f"trainer-{secrets.token_hex(8)}"
        checkpoint, self._origin_step_count = self._encode_checkpoint(update_id=update_id), total_step_count
        self._interrupted_interval_count = 0
        if scale != 1:
            self._counters["scaled_updates"] += 1
        # With no other peer the estimate has not moved, so the base is never outdated.
        base = None if self._monitor.is_alone else (self._start_round_index, self._get_base_round_index())
        with self._undo_invalid_progress():
            delta = self._local_model.compute_step(scale) | (exact_progress or {})
            if not (scale or exact_progress):
                # The unpublished step has stood for all deferred progress. Zeros would only cost an upload.
                self.discard_progress()
                self.save_state()
                return True
            deferral_id = self._deferral_id if self._deferral else None
            step = _Step(delta, checkpoint, self.generation, base, state.weight, deferral_id, update_id)
            run_to_completion(lambda: self._take_step(step))
            return self._save_step(step)

    def _take_step(self, step: _Step) -> None:
        """Move the progress from the model to `step`. It must never be in both, or in neither."""
        self._local_model.clear_progress()
        self._unsaved_step = step
        self._deferral = self._loaded_estimate = None
        self.start_interval()

    def _drop_diverged_step(self, scale: float, step_count: int) -> bool:
        """Return whether `scale` times the progress is over the limit, and if so reset the model and its optimizer."""
        norm, model_norm = self._local_model.measure_parameter_norms()
        norm *= scale
        if not math.isfinite(norm):
            # `compute_step` raises an error that names the tensor.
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

    def _encode_checkpoint(self, deferred_progress: Tensors | None = None, update_id: str | None = None) -> bytes:
        """`update_id` is that of the step with which the checkpoint is saved."""
        open_step_ids = (*self._monitor.open_step_ids, *filter(None, [update_id]))
        recent_steps = tuple(self._divergence_guard.recent_steps)
        checkpoint = replace(self._build_checkpoint(), generation=self.generation, recent_steps=recent_steps)
        checkpoint = replace(checkpoint, deferral_id=self._deferral_id, open_step_ids=open_step_ids)
        if deferred_progress:
            checkpoint = replace(checkpoint, deferral=self._deferral, deferred_progress=deferred_progress)
        return encode_checkpoint(checkpoint)

    def _save_step(self, step: _Step) -> bool:
        """Return False if the peer refused `step` as stale. After other errors it is kept for a retry."""
        try:
            with _convert_state_error():
                receipt = self._session.run_write(partial(self._send_step, step), partial(self._check_deferral, step))
        except BudgetError:
            self._monitor.refresh_state()
            raise
        except (InvalidInputError, StaleUpdateError) as error:
            self._unsaved_step = None
            if isinstance(error, InvalidInputError):
                raise
            self._record_stale_progress(error)
            self._load_estimate(keep_progress=False)
            return False
        self._monitor.record_step(step.delta, receipt)
        self._unsaved_step = None
        self._counters["updates"] += 1
        if self._on_update:
            self._on_update(step.delta, receipt)
        return True

    def _send_step(self, step: _Step, *, session_number: int) -> Receipt:
        """The base selects the step's announcement, so the later round replaces it only if it is stale."""

        def submit_update(base_round_index: int | None) -> Receipt:
            return self._peer.submit_update(
                step.delta,
                update_id=step.update_id,
                base=None if base_round_index is None else Estimate({}, base_round_index, is_current=True),
                as_step=True,
                compress=self._settings.compress_steps,
                checkpoint=step.checkpoint,
                step_weight=step.weight,
                generation=step.generation,
                session_number=session_number,
            )

        if step.base_round_indexes is None:
            return submit_update(None)
        (start_index, later_index), monitor = step.base_round_indexes, self._monitor
        min_index = monitor.estimate.round_index - monitor.status.staleness_limit_rounds
        if min_index <= start_index < later_index:
            with contextlib.suppress(StaleUpdateError):
                return submit_update(start_index)
        return submit_update(later_index)

    def _check_deferral(self, step: _Step) -> None:
        """Raise StaleUpdateError if another trainer has already submitted the deferred progress in `step`."""
        if step.deferral_id:
            saved = decode_checkpoint(self._waiter.run_call(self._peer.get_checkpoint))
            if saved.deferral_id == step.deferral_id and saved.deferral is None:
                raise StaleUpdateError("another trainer on this peer has already submitted the deferred progress")

    def _load_estimate(self, *, keep_progress: bool) -> None:
        step = self._monitor.pending_step
        offset = step.delta if step and self._monitor.has_unpublished_step else None
        is_all_deferred = (
            keep_progress and self._deferral and self._local_model.measure_progress() == self._deferred_norm
        )
        self._local_model.load_estimate(self._monitor.estimate.tensors, keep_progress=keep_progress, offset=offset)
        if is_all_deferred:
            # The load has rounded the progress, which must not count as another interval.
            self._deferred_norm = self._local_model.measure_progress()
        self._loaded_estimate = self._monitor.estimate
        if not keep_progress:
            self._interrupted_interval_count = 0
            self._deferral, self._origin_step_count = None, self._build_checkpoint().step_count
            self.start_interval()
        if self._loaded_estimate.generation != self.generation:
            self.generation = self._loaded_estimate.generation
            logger.info("loaded generation %d, and discarded the local progress", self.generation)
            self._reset_generation_state()


@contextlib.contextmanager
def _convert_state_error() -> Iterator[None]:
    """Raise PeerUnavailableError if another caller is suspending the peer, which then either stops or resumes."""
    try:
        yield
    except BudgetError:
        raise
    except PeerStateError as error:
        raise PeerUnavailableError(str(error)) from error
