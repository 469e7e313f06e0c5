"""The callback for `transformers.Trainer`. It needs the `transformers` extra."""

from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from pushsum.training.callback import BaseCallback


class TransformersCallback(BaseCallback, TrainerCallback):
    """Trains the model with the swarm during `train()`. Use it in a `with` block: no hook reports an exception."""

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._join_swarm(kwargs["model"], args.world_size)

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        # A schedule-free optimizer swaps its training weights back in. The framework does that after this hook.
        if self._pause and callable(train := getattr(kwargs.get("optimizer"), "train", None)):
            train()
        # Not in `on_pre_optimizer_step`, because some optimizers step during the backward pass.
        self._resume_training()

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        self.trainer.step()
        control.should_training_stop |= self.trainer.is_interrupted
        # In any later hook, a callback that is listed before this one could already have replaced the weights.
        is_epoch_end = control.should_training_stop or control.should_epoch_stop or not (state.epoch or 0) % 1
        if is_epoch_end or control.should_evaluate or control.should_save:
            self._pause_training()

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._pause_training()

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._finish_training()
