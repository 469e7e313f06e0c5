"""The "training" workload: each client trains the small next-word model through the real trainer."""

import threading
from functools import cached_property
from typing import Any, cast

import numpy as np

from pushsum.base.arrays import Array, Float64Array, Tensors
from pushsum.errors import PeerUnavailableError
from pushsum.peer.interface import PeerInterface
from pushsum.results import Estimate, Receipt
from pushsum.testing.scenarios.session import PeerSession
from pushsum.testing.workloads import Workload
from pushsum.training import corpus, next_word
from pushsum.training.settings import TrainerSettings
from pushsum.training.trainer import Trainer

_EMBEDDING_SIZE = 16
_MIN_VOCABULARY_SIZE = 32
_HELD_OUT_COUNT = 500
_BATCH_SIZE = 32
# A batch is many short NumPy calls, which run slower in concurrent threads than in turn.
_TRAINING_LOCK = threading.Lock()
PARAMETERS_PER_WORD = (next_word.CONTEXT_LENGTH + 1) * _EMBEDDING_SIZE + 1


class TrainingWorkload(Workload):
    """A model of about `parameter_count` parameters. Peers that join later reuse the texts of the initial ones."""

    batches_per_update = 10

    @cached_property
    def dataset(self) -> corpus.Dataset:
        sequences = corpus.generate_sequences(self.peer_count, self._vocabulary_size, self.seed)
        return corpus.split_dataset(sequences, next_word.CONTEXT_LENGTH, _HELD_OUT_COUNT)

    def get_model(self, peer_index: int) -> Tensors:
        return next_word.create_model(self._vocabulary_size, self.seed, _EMBEDDING_SIZE)

    def get_weight(self, peer_index: int) -> float:
        return float(len(self.get_examples(peer_index)))

    def get_examples(self, peer_index: int) -> Array:
        return self.dataset.training_sets[peer_index % self.peer_count]

    def compute_learning_rate(self, progress: float) -> float:
        """Return the rate once the fraction `progress` of the load has passed."""
        return 0.3

    @property
    def _vocabulary_size(self) -> int:
        return max(_MIN_VOCABULARY_SIZE, self.parameter_count // PARAMETERS_PER_WORD)


class TrainingSession(PeerSession):
    """The trainer dies and restarts with its peer, as an app does."""

    _trainer: Trainer | None = None
    _model: Tensors

    def mark_started(self) -> None:
        self._trainer = None
        super().mark_started()

    @property
    def _workload(self) -> TrainingWorkload:
        return cast(TrainingWorkload, self._context.workload)

    def _project_estimate(self, estimate: Estimate) -> Float64Array:
        self.loss = next_word.compute_loss(estimate.tensors, self._workload.dataset.held_out)
        return super()._project_estimate(estimate)

    def _send_update(self, version: int) -> None:
        if self._must_retry:
            self._recover_receipt(version)
        if not self._is_update_due():
            return
        workload = self._workload
        if (trainer := self._trainer) is None:
            self._model = workload.get_model(self.index)
            peer = cast(PeerInterface, _RecordedPeer(self))
            trainer = self._trainer = Trainer(peer, self._model, TrainerSettings(steps_per_update=1))
        self._schedule_update()
        examples = workload.get_examples(self.index)
        rng = np.random.default_rng([workload.seed, self.index, trainer.step_count])
        learning_rate = workload.compute_learning_rate(self._context.get_time_s() / (self._scenario.load_end_s or 1.0))
        with _TRAINING_LOCK:
            for batch in examples[rng.integers(len(examples), size=(workload.batches_per_update, _BATCH_SIZE))]:
                next_word.train_batch(self._model, batch, learning_rate)
        trainer.step()

    def _recover_receipt(self, version: int) -> None:
        """Ask for the last update's receipt. Its data ended with the trainer, so it cannot be sent again."""
        with self.update_lock:
            if version == self._state_version and self._last_update_id is not None:
                if receipt := self.client.get_receipt(self._last_update_id):
                    self._record_receipt(receipt)
                self._must_retry = False

    def submit_recorded_update(self, delta: Tensors, update_id: str, **options: Any) -> Receipt:
        with self.update_lock:
            if self.state != "running" or self._trainer is None:
                raise PeerUnavailableError(f"peer {self.index} has stopped since its trainer started")
            return self._submit_update(delta, update_id, **options)


class _RecordedPeer:
    """A session's client, with updates passing through its history."""

    def __init__(self, session: TrainingSession) -> None:
        self._session = session
        self.submit_update = session.submit_recorded_update

    def __getattr__(self, name: str) -> Any:
        return getattr(self._session.client, name)
