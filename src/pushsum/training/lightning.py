"""The callback for Lightning. It needs the `lightning` extra."""

from typing import Any

from lightning.pytorch import Callback, LightningModule, Trainer

from pushsum.training.callback import BaseCallback


class LightningCallback(BaseCallback, Callback):
    """Trains the module with the swarm during `fit()`."""

    _global_step = 0

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        # The first hook that always follows the restore of a checkpoint, which would otherwise count as progress.
        self._join_swarm(pl_module, trainer.world_size)
        self._global_step = trainer.global_step

    def on_train_batch_end(
        self, trainer: Trainer, pl_module: LightningModule, outputs: Any, batch: Any, batch_idx: int
    ) -> None:
        # A batch that only accumulates gradients is not a step.
        if trainer.global_step != self._global_step:
            self._global_step = trainer.global_step
            self.trainer.step()
            trainer.should_stop |= self.trainer.is_interrupted

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._finish_training()

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        self.close()
