"""What the callbacks for training frameworks share: a `TorchTrainer` that is open while the framework trains."""

import contextlib
import os
from typing import Any, Self

import torch

from pushsum.errors import InvalidInputError, PeerStateError
from pushsum.training.torch import TorchTrainer


class BaseCallback:
    """Takes the arguments of `TorchTrainer.join` except `model`. Leaving its `with` block closes the peer.

    `submodule` names the part of the framework's model that joins the swarm; by default all of it does.
    """

    def __init__(
        self,
        data_directory: str | os.PathLike[str],
        *,
        credentials: str | os.PathLike[str],
        weight: float,
        submodule: str = "",
        **join_arguments: Any,
    ) -> None:
        self._join_arguments: dict[str, Any] = dict(
            join_arguments, data_directory=data_directory, credentials=credentials, weight=weight
        )
        self._submodule = submodule
        self._trainer: TorchTrainer | None = None
        # Holds `replace_weights` open between epochs and during evaluation. None while batches are trained.
        self._pause: contextlib.ExitStack | None = None

    @property
    def trainer(self) -> TorchTrainer:
        """The trainer of the current or last training run."""
        if self._trainer is None:
            raise PeerStateError("the callback has no trainer until training starts")
        return self._trainer

    def close(self) -> None:
        """Close the peer if it is open. Progress since the last update is not submitted."""
        if self._trainer:
            self._trainer.close()
        self._resume_training()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        self.close()

    def _join_swarm(self, model: torch.nn.Module, world_size: int) -> None:
        if world_size != 1:
            raise InvalidInputError(
                f"world_size must be 1, got {world_size}: one peer cannot update the replicas in other processes; "
                "run each process as a separate peer"
            )
        try:
            module = model.get_submodule(self._submodule)
        except AttributeError as error:
            raise InvalidInputError(f"invalid submodule {self._submodule!r}: {error}") from error
        # The previous run may have ended with an exception.
        self.close()
        self._trainer = TorchTrainer.join(model=module, **self._join_arguments)
        self._pause_training()

    def _pause_training(self) -> None:
        """Count no change of the weights as training until `_resume_training`, whichever callback makes it."""
        if self._pause is None:
            self._pause = contextlib.ExitStack()
            self._pause.enter_context(self.trainer.replace_weights())

    def _resume_training(self) -> None:
        pause, self._pause = self._pause, None
        if pause is not None:
            pause.close()

    def _finish_training(self) -> None:
        with self:
            self.trainer.save_last_progress()
