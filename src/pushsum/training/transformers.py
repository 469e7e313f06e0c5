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

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        self.trainer.step()
        control.should_training_stop |= self.trainer.is_interrupted

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        # Any epoch may be the last, and the best checkpoint is then loaded before `on_train_end`.
        if args.load_best_model_at_end:
            self.trainer.synchronize()

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if args.load_best_model_at_end:
            # Submitting the return to an older checkpoint would undo the swarm's progress since then.
            self.close()
        else:
            self._finish_training()
