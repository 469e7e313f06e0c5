"""The demo: real peer processes train the small next-word model while some are killed, then converge."""

import contextlib
import math
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from pushsum.arrays import Array, Tensors
from pushsum.cluster import Cluster
from pushsum.errors import PeerUnavailableError
from pushsum.results import Receipt
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.reports.timeline import Timeline
from pushsum.threads import count_usable_cores
from pushsum.training import next_word
from pushsum.training.corpus import Dataset
from pushsum.training.settings import TrainerSettings
from pushsum.training.trainer import Trainer

VOCABULARY_SIZE = 256
ERROR_THRESHOLD = 1e-3
CONVERGENCE_TIMEOUT_ROUNDS = 120
_BATCH_SIZE = 32
_STEPS_PER_UPDATE = 30
_LEARNING_RATE = 2.0
_SAMPLE_INTERVAL_ROUNDS = 2
# Fractions of the training time at which a quarter of the peers is killed, and restarted.
_OUTAGES = ((0.25, 0.35), (0.55, 0.7))


@dataclass(frozen=True, slots=True)
class Sample:
    """The running peers at one instant. Losses are held-out, in nats."""

    phase: str
    progress: float
    running_count: int
    loss: float
    worst_loss: float
    error: float


@dataclass(frozen=True, slots=True)
class DemoResult:
    peer_count: int
    parameter_count: int
    round_period_s: float
    duration_s: float
    update_count: int
    kill_count: int
    # Held-out loss of the untrained model, and of the median and the worst peer at the end.
    initial_loss: float
    final_loss: float
    worst_final_loss: float
    # Relative L2 distance of the worst peer from the average that the receipts define.
    error: float
    convergence_rounds: int
    is_converged: bool
    joined_weight: float
    live_weight: float
    departed_weight: float
    weight_error: float
    is_balanced: bool
    bytes_sent: int


class Demo:
    """One run. Each peer is a process, and its trainer is a thread of this process that uses a `Client`."""

    def __init__(self, dataset: Dataset, training_rounds: int, seed: int, on_sample: Callable[[Sample], None]) -> None:
        self.timeline = Timeline()
        self._dataset = dataset
        self._seed = seed
        self._on_sample = on_sample
        self._indexes = range(len(dataset.training_sets))
        self._round_period_s = choose_round_period(len(self._indexes))
        self._training_duration_s = training_rounds * self._round_period_s
        self._initial_model = next_word.create_model(VOCABULARY_SIZE, seed)
        self._schema = TensorSchema.from_tensors(self._initial_model)
        self._total_weight = sum(len(examples) for examples in dataset.training_sets)
        self._target = self._schema.flatten(self._initial_model).astype(np.float64)
        self._target_lock = threading.Lock()
        self._counters: Counter[str] = Counter()
        # By peer and by how many restarts preceded the reading, because a peer's counters restart with it.
        self._bytes_sent: dict[tuple[int, int], int] = {}
        self._restart_counts: Counter[int] = Counter()
        self._stop_event = threading.Event()
        self._start_time = time.monotonic()

    def run(self) -> DemoResult:
        launch_time = time.monotonic()
        with self._open_cluster() as (cluster, executor):
            list(executor.map(lambda index: self._start_peer(cluster, index), self._indexes))
            trainers = [self._create_trainer(cluster, index) for index in self._indexes]
            self._start_time = time.monotonic()
            initial_sample = self._take_sample(cluster, "training", 0.0)
            futures = [executor.submit(self._train_peer, cluster, index, trainers[index]) for index in self._indexes]
            self._supervise_training(cluster, executor, futures)
            self._stop_event.set()
            for future in futures:
                future.result()
            self.timeline.add_event(self._get_elapsed_s(), "stop training")
            sample, convergence_rounds = self._wait_for_convergence(cluster)
            audit = cluster.audit()
        return DemoResult(
            peer_count=len(self._indexes),
            parameter_count=self._schema.size,
            round_period_s=self._round_period_s,
            duration_s=round(time.monotonic() - launch_time, 1),
            update_count=self._counters["updates"],
            kill_count=self._restart_counts.total(),
            initial_loss=initial_sample.loss,
            final_loss=sample.loss,
            worst_final_loss=sample.worst_loss,
            error=sample.error,
            convergence_rounds=convergence_rounds,
            is_converged=self._is_converged(sample),
            joined_weight=audit.joined_weight,
            live_weight=audit.live_weight,
            departed_weight=audit.departed_weight,
            weight_error=audit.weight_error,
            is_balanced=audit.is_balanced,
            bytes_sent=sum(self._bytes_sent.values()),
        )

    @contextlib.contextmanager
    def _open_cluster(self) -> Iterator[tuple[Cluster, ThreadPoolExecutor]]:
        # The cluster closes before the threads are joined, which ends any call that one of them is blocked in.
        with (
            tempfile.TemporaryDirectory(prefix="pushsum-demo-") as directory,
            ThreadPoolExecutor(2 * len(self._indexes)) as executor,
            Cluster(directory, round_period_s=self._round_period_s) as cluster,
        ):
            try:
                yield cluster, executor
            finally:
                self._stop_event.set()

    def _start_peer(self, cluster: Cluster, index: int) -> None:
        cluster.start_peer(index, model=self._initial_model, weight=len(self._dataset.training_sets[index]))

    def _create_trainer(self, cluster: Cluster, index: int) -> tuple[Trainer, Tensors]:
        weight_fraction = len(self._dataset.training_sets[index]) / self._total_weight

        def add_to_target(delta: Tensors, receipt: Receipt) -> None:
            with self._target_lock:
                self._target += weight_fraction * receipt.scale * self._schema.flatten(delta).astype(np.float64)
                self._counters["updates"] += 1

        model = Trainer.get_shared_tensors(self._initial_model)
        settings = TrainerSettings(steps_per_update=_STEPS_PER_UPDATE)
        return Trainer(cluster.get_client(index), model, settings, on_update=add_to_target), model

    def _train_peer(self, cluster: Cluster, index: int, trainer_and_model: tuple[Trainer, Tensors]) -> None:
        trainer, model = trainer_and_model
        examples: Array = self._dataset.training_sets[index]
        rng = np.random.default_rng([self._seed, index])
        while not self._stop_event.is_set():
            # A phone that has crashed does not train.
            if not cluster.is_running(index):
                self._stop_event.wait(self._round_period_s)
                continue
            learning_rate = next_word.schedule_learning_rate(_LEARNING_RATE, self._get_progress())
            for batch in examples[rng.integers(len(examples), size=(_STEPS_PER_UPDATE, _BATCH_SIZE))]:
                next_word.train_batch(model, batch, learning_rate)
                trainer.step()
        # This also obtains the receipt of an update that was in flight when the peer was killed.
        trainer.synchronize()

    def _supervise_training(self, cluster: Cluster, executor: ThreadPoolExecutor, futures: list[Future[None]]) -> None:
        rng = np.random.default_rng(self._seed)
        for kill_progress, restart_progress in _OUTAGES:
            indexes = rng.choice(len(self._indexes), math.ceil(len(self._indexes) / 4), replace=False).tolist()
            self._sample_until(cluster, kill_progress, futures)
            for index in indexes:
                cluster.kill_peer(index)
                self._restart_counts[index] += 1
                self.timeline.add_event(self._get_elapsed_s(), f"kill peer {index}")
            self._sample_until(cluster, restart_progress, futures)
            list(executor.map(cluster.restart_peer, indexes))
            for index in indexes:
                self.timeline.add_event(self._get_elapsed_s(), f"restart peer {index}")
        self._sample_until(cluster, 1.0, futures)

    def _sample_until(self, cluster: Cluster, progress: float, futures: list[Future[None]]) -> None:
        while True:
            time.sleep(_SAMPLE_INTERVAL_ROUNDS * self._round_period_s)
            for future in futures:
                if future.done():
                    future.result()
            if cluster.get_running_indexes():
                self._take_sample(cluster, "training", self._get_progress())
            if self._get_progress() >= progress:
                return

    def _wait_for_convergence(self, cluster: Cluster) -> tuple[Sample, int]:
        start_s = self._get_elapsed_s()
        first_sample = sample = self._take_sample(cluster, "converging", 0.0)
        round_count = 0
        while not self._is_converged(sample) and round_count < CONVERGENCE_TIMEOUT_ROUNDS:
            time.sleep(self._round_period_s)
            # The error falls geometrically, so progress is linear in its logarithm.
            progress = math.log(first_sample.error / sample.error) / math.log(first_sample.error / ERROR_THRESHOLD)
            sample = self._take_sample(cluster, "converging", progress)
            round_count = round((self._get_elapsed_s() - start_s) / self._round_period_s)
        return sample, round_count

    def _is_converged(self, sample: Sample) -> bool:
        return sample.error <= ERROR_THRESHOLD and sample.running_count == len(self._indexes)

    def _take_sample(self, cluster: Cluster, phase: str, progress: float) -> Sample:
        estimates = []
        for index in cluster.get_running_indexes():
            client = cluster.get_client(index)
            estimates.append(client.get_estimate().tensors)
            self._bytes_sent[index, self._restart_counts[index]] = client.get_status().counters.get("bytes_sent", 0)
        if not estimates:
            raise PeerUnavailableError("every peer process has exited")
        with self._target_lock:
            distance = max(np.linalg.norm(self._schema.flatten(estimate) - self._target) for estimate in estimates)
            error = float(distance / np.linalg.norm(self._target))
        losses = [next_word.compute_loss(estimate, self._dataset.held_out) for estimate in estimates]
        sample = Sample(phase, progress, len(estimates), float(np.median(losses)), max(losses), error)
        audit = cluster.audit()
        self.timeline.add_sample(
            self._get_elapsed_s(),
            error=error,
            loss=sample.loss,
            worst_loss=sample.worst_loss,
            joined_weight=audit.joined_weight,
            live_weight=audit.live_weight,
            departed_weight=audit.departed_weight,
            bytes_sent=sum(self._bytes_sent.values()),
            peer_count=sample.running_count,
        )
        self._on_sample(sample)
        return sample

    def _get_elapsed_s(self) -> float:
        return time.monotonic() - self._start_time

    def _get_progress(self) -> float:
        return min(1.0, self._get_elapsed_s() / self._training_duration_s)


def choose_round_period(peer_count: int) -> float:
    """Leave each peer 25 ms of a core per round. The trainers share one interpreter, so a third core adds little."""
    return max(0.3, round(peer_count * 0.025 / min(2, count_usable_cores()), 2))
