"""The callback for Lightning. It needs the `lightning` extra."""

import math
from collections.abc import Callable
from typing import Any

from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.utilities.exceptions import SIGTERMException

from pushsum.training.callback import BaseCallback


class _PauseCallback(Callback):
    """Runs before all other callbacks, which may replace the weights in the first hook that follows an epoch."""

    def __init__(self, pause_training: Callable[[], None]) -> None:
        self._pause_training = pause_training

    def on_train_epoch_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._pause_training()


class LightningCallback(BaseCallback, Callback):
    """Trains the module with the swarm during `fit()`."""

    _global_step = 0
    # The framework's `min_epochs` and `min_steps`, while an interrupt overrides them.
    _minimums: tuple[int | None, int | None] | None = None

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        # The first hook that always follows the restore of a checkpoint, which would otherwise count as progress.
        self._join_swarm(pl_module, trainer.world_size)
        self._global_step = trainer.global_step
        _install_pause_hooks(trainer, self._pause_training)

    def on_train_batch_start(self, trainer: Trainer, pl_module: LightningModule, batch: Any, batch_idx: int) -> None:
        # `StochasticWeightAveraging` ends with an epoch that only computes the statistics of the averaged weights.
        if not trainer.fit_loop._skip_backward:
            self._resume_training()

    def on_train_batch_end(
        self, trainer: Trainer, pl_module: LightningModule, outputs: Any, batch: Any, batch_idx: int
    ) -> None:
        # A batch that only accumulates gradients is not a step. `global_step` omits an unwrapped optimizer's steps.
        is_manual_step = not pl_module.automatic_optimization and self.trainer.has_unreported_step()
        if (trainer.global_step != self._global_step or is_manual_step) and self._pause is None:
            self._global_step = trainer.global_step
            self.trainer.step()
            if self.trainer.is_interrupted:
                self._stop_fit(trainer)
        # A callback that is listed after this one may replace the weights in this hook.
        if _is_last_consecutive_batch(trainer, batch_idx + 1):
            self._pause_training()

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._restore_minimums(trainer)
        _remove_pause_hooks(trainer)
        self._finish_training()

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        self._restore_minimums(trainer)
        _remove_pause_hooks(trainer)
        # Lightning raises this one only between batches, so no optimizer step is half done.
        if isinstance(exception, SIGTERMException) and self._trainer:
            self._finish_training()
        else:
            self.__exit__(type(exception))

    def _stop_fit(self, trainer: Trainer) -> None:
        self._minimums = self._minimums or (trainer.min_epochs, trainer.min_steps)
        trainer.fit_loop.min_epochs = trainer.fit_loop.epoch_loop.min_steps = None
        trainer.should_stop = True

    def _restore_minimums(self, trainer: Trainer) -> None:
        if self._minimums:
            (trainer.fit_loop.min_epochs, trainer.fit_loop.epoch_loop.min_steps), self._minimums = self._minimums, None


def _install_pause_hooks(trainer: Any, pause_training: Callable[[], None]) -> None:
    """Pause before the hooks that follow the batches, also if a timer starts the validation or ends the epoch."""
    validation_loop = trainer.fit_loop.epoch_loop.val_loop
    run_loop = validation_loop.run

    # No callback runs before the module's `on_validation_model_eval`.
    def run_validation() -> Any:
        pause_training()
        return run_loop()

    validation_loop.run = run_validation
    # A new list, since Lightning is iterating over the present one.
    trainer.callbacks = [_PauseCallback(pause_training), *trainer.callbacks]


def _remove_pause_hooks(trainer: Any) -> None:
    vars(trainer.fit_loop.epoch_loop.val_loop).pop("run", None)
    trainer.callbacks = [each for each in trainer.callbacks if not isinstance(each, _PauseCallback)]


def _is_last_consecutive_batch(trainer: Trainer, batch_count: int) -> bool:
    """Return whether validation or the end of the epoch follows the first `batch_count` batches of the epoch."""
    is_stopping = trainer.should_stop or trainer.global_step == trainer.max_steps
    is_validation_due = batch_count % (trainer.val_check_batch or math.inf) == 0
    return is_stopping or is_validation_due or trainer.is_last_batch
