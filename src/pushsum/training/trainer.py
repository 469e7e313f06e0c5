"""The trainer for a loop that the application controls. It infers which changes of the model are training."""

import contextlib
import math
from collections.abc import Iterator, MutableMapping
from typing import Self

from pushsum.base.arrays import Array
from pushsum.training.adapters import ModelAdapter, NumpyAdapter
from pushsum.training.peer_monitor import POLL_INTERVAL_ROUNDS
from pushsum.training.replacement import ReplacementTracker
from pushsum.training.selection import TensorSelection
from pushsum.training.trainer_core import Model, TrainerCore


class BaseTrainer(TrainerCore[Model]):
    """Trains `model` with the swarm of `peer` through calls of `step`. `TrainerCore` describes the arguments."""

    @property
    def optimizer_reset_count(self) -> int:
        """How often a new generation or a diverged step has invalidated the optimizer state.

        The trainer resets PyTorch optimizers, and state that is part of `model`. Reset other state when this changes.
        """
        return self._local_model.optimizer_reset_count

    def step(self) -> None:
        """Call after each optimizer step. It may change the model in place, so not between forward and backward."""
        self._check_process()
        self._detect_replacement(is_step=True)
        self._replacements.record_step()
        self._local_model.lazy_buffers.record_step()
        self.step_count += 1
        self._is_suspended = False
        self._overwrite_replacement()
        if self.step_count - self._interval_step_count >= self.settings.steps_per_update:
            self._finish_interval()
        elif self._waiter.read_clock() >= self._next_poll_time and not self.is_interrupted:
            self._poll_peer()
        self._check_credentials()

    def synchronize(self) -> bool:
        """Submit the progress so far, wait until it is published, and load the estimate. Return whether it was saved.

        False means that the peer is unavailable, and the next call retries, or that the progress was discarded.
        """
        self._check_process()
        is_saved = False
        with self._prepare_save():
            is_saved = self._finish_save(lambda: self._saver.save_progress(self.settings.mix_timeout_rounds))
            self._load_published_estimate()
        self._start_interval()
        self._check_credentials()
        return is_saved

    def save_last_progress(self) -> None:
        """Synchronize at the end of a run. If the peer's budget allows no step, save the progress as deferred."""
        if not self.synchronize() and self._monitor.status.is_throttled:
            with self._prepare_save():
                self._finish_save(self._saver.save_last_progress)

    @contextlib.contextmanager
    def replace_weights(self, *, updates_statistics: bool = False) -> Iterator[None]:
        """Do not submit what the block does to the model, such as copying a moving average into it.

        With `updates_statistics`, the block runs forward passes, and its changes to the statistics are submitted.
        """
        self._replacements.begin_replacement(updates_statistics=updates_statistics)
        try:
            yield
        finally:
            self._replacements.end_replacement()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        """Synchronize, unless an exception may have interrupted an optimizer step, then close."""
        with contextlib.closing(self):
            if exception_type is None and not self._is_forked() and not self._is_suspended:
                self.save_last_progress()

    def _wait_before_resuming(self) -> None:
        """Also wait until the peer takes deferred progress, which would otherwise be averaged with the first interval.

        That wait is not extended, and counts no timeout, since the earlier run's step may lack a full batch.
        """
        monitor, timeout_rounds = self._monitor, self.settings.mix_timeout_rounds
        deadline = self._waiter.read_clock() + timeout_rounds * monitor.status.round_period_s
        super()._wait_before_resuming()
        if self._saver.is_deferring and not monitor.is_alone:
            monitor.wait_until(
                lambda: monitor.can_submit or not monitor.is_mixing or self._waiter.read_clock() >= deadline, math.inf
            )

    def _start_training(self) -> None:
        self._replacements = ReplacementTracker(self._adapter, self._local_model, self.counters)
        # The counter `weight_replacements` at each of the last two steps.
        self._replacement_counts = (0, 0)
        self._watch_model()

    def _watch_model(self) -> None:
        """Start to observe replacements of the weights, if the framework reports them."""

    def _detect_replacement(self, *, is_step: bool) -> None:
        """Report any replacement that is only apparent now, before a step or a save, to `_replacements`."""

    @contextlib.contextmanager
    def _prepare_save(self) -> Iterator[None]:
        self._detect_replacement(is_step=False)
        with self._replacements.exclude_replacements(), super()._prepare_save():
            yield

    def _overwrite_replacement(self) -> None:
        """Reload the estimate after a replacement. Steps from older weights would repeat the swarm's training.

        Replacements before consecutive steps, such as a projection, are part of the loop and stay in the model.
        """
        (earlier_count, last_count), count = self._replacement_counts, self.counters["weight_replacements"]
        self._replacement_counts = last_count, count
        if earlier_count == last_count != count:
            self._saver.reload_estimate()

    def _poll_peer(self) -> None:
        status, now = self._monitor.status, self._waiter.read_clock()
        self._next_poll_time = now + POLL_INTERVAL_ROUNDS * status.round_period_s
        if now - self._interval_start_time >= status.staleness_limit_rounds / 2 * status.round_period_s:
            # Otherwise a loop that takes over K rounds for an interval would only produce stale updates.
            self._finish_interval()
            return
        self._load_latest_estimate()


class Trainer(BaseTrainer[MutableMapping[str, Array]]):
    """Trains a dict of NumPy arrays with the swarm. Call `step()` after each local step."""

    @staticmethod
    def create_adapter(model: MutableMapping[str, Array], selection: TensorSelection) -> ModelAdapter:
        return NumpyAdapter(model, selection)
