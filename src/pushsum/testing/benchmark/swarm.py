"""A cluster that runs one workload, and the target that it must reach."""

import contextlib
import dataclasses
import math
import random
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor

from pushsum.cluster import Cluster
from pushsum.errors import PeerTimeoutError, PushsumError
from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.config import ROUNDS_PER_HOUR, BenchmarkConfig
from pushsum.testing.benchmark.target import Target
from pushsum.testing.workloads import Workload
from pushsum.threads import map_in_threads

_FAULT_FRACTION = 0.1
_LEAVE_TIMEOUT_ROUNDS = 10


class WrongAnswerError(PushsumError):
    """The swarm's receipts or ledger contradict what the benchmark submitted."""


class BenchmarkSwarm:
    def __init__(self, config: BenchmarkConfig, workload: Workload, cluster: Cluster) -> None:
        self.config = config
        self.workload = workload
        self.cluster = cluster
        self.target = Target(workload, cluster.directory / "target.f64")
        # The peers that are members now.
        self.indexes: list[int] = []
        self.slow_indexes: set[int] = set()
        # When a peer was last seen above the error threshold.
        self.last_failure_time = -math.inf
        self._rng = random.Random(config.seed)
        self._next_index = 0
        self._update_count = 0

    def start_peers(self) -> None:
        indexes = [self.allocate_index() for _ in range(self.config.peer_count)]
        self.slow_indexes = set(self._rng.sample(indexes, round(self.config.slow_fraction * len(indexes))))
        dial_only_count = min(round(self.config.dial_only_fraction * len(indexes)), len(indexes) - 1)
        dial_only_indexes = set(self._rng.sample(indexes[1:], dial_only_count))
        self._start_peer(0, is_dial_only=False)
        map_in_threads(lambda index: self._start_peer(index, is_dial_only=index in dial_only_indexes), indexes[1:])
        self.target.weight = math.fsum(map(self.workload.get_weight, indexes))

    def allocate_index(self) -> int:
        self._next_index += 1
        return self._next_index - 1

    def allocate_update_index(self) -> int:
        self._update_count += 1
        return self._update_count - 1

    def sleep_rounds(self, round_count: float) -> None:
        time.sleep(round_count * self.config.round_period_s)

    def count_rounds_since(self, start_time: float) -> float:
        return (time.monotonic() - start_time) / self.config.round_period_s

    def read_usage(self, indexes: Iterable[int] | None = None) -> dict[int, probes.Usage]:
        return self.cluster.run_probe(probes.read_usage, self.indexes if indexes is None else indexes)

    def choose_faulty_indexes(self, candidates: list[int]) -> list[int]:
        return self._rng.sample(candidates, math.ceil(_FAULT_FRACTION * len(self.indexes)))

    def run_churn(self, round_count: int) -> int:
        """Replace peers at the configured rate, and return how many. Half of them leave, and half lose their disk.

        Call it before any update: all mass is then a multiple of the model, so the departed weight gives the
        departed mass.
        """
        replacement_count = round(self.config.churn_per_hour * len(self.indexes) * round_count / ROUNDS_PER_HOUR)
        start_time = time.monotonic()
        with ThreadPoolExecutor(max(replacement_count, 1)) as executor:
            futures: list[Future[float]] = []
            for number in range(replacement_count):
                self.sleep_rounds(
                    max(0, number * round_count / replacement_count - self.count_rounds_since(start_time))
                )
                if not self.indexes:
                    # Every peer is being replaced, so the rate is higher than the swarm can sustain.
                    futures[-1].result()
                old_index = self.indexes.pop(self._rng.randrange(len(self.indexes)))
                futures.append(executor.submit(self._replace_peer, old_index, self.allocate_index(), number % 2 == 0))
            self.sleep_rounds(max(0, round_count - self.count_rounds_since(start_time)))
            self.target.weight += math.fsum(future.result() for future in futures)
        self.target.weight -= self.cluster.audit().departed_weight
        return replacement_count

    def prepare_updates(self) -> int:
        """Add every peer's next update to the target, ahead of time so that the sum takes no CPU from the run."""
        update_index = self.allocate_update_index()
        self.target.add_updates(update_index, {index: self.workload.get_weight(index) for index in self.indexes})
        return update_index

    def submit_updates(self, update_index: int) -> None:
        self.cluster.run_probe(probes.submit_update, self.indexes, self.workload, update_index)

    def verify_receipts(self, update_index: int) -> None:
        """Check that the receipts give the target that `prepare_updates` assumed."""
        for index, multiple in self.cluster.run_probe(probes.sum_receipts, self.indexes, update_index).items():
            if not math.isclose(multiple, weight := self.workload.get_weight(index), rel_tol=1e-15):
                raise WrongAnswerError(f"peer {index} has receipts for {multiple} times its update, expected {weight}")

    def add_receipts(self, update_index: int) -> None:
        """Add to the target however many repeats of update `update_index` the peers have receipts for."""
        self.target.add_updates(update_index, self.cluster.run_probe(probes.sum_receipts, self.indexes, update_index))

    def _start_peer(self, index: int, *, is_dial_only: bool) -> None:
        shaping = self.config.create_shaping(is_slow=index in self.slow_indexes)
        self.cluster.start_peer(
            index,
            model=self.workload.get_model(index),
            weight=self.workload.get_weight(index),
            dial_only=is_dial_only,
            **dataclasses.asdict(shaping),
        )
        self.indexes.append(index)

    def _replace_peer(self, old_index: int, new_index: int, is_graceful: bool) -> float:
        """Start a peer of the same kind as the old one, remove the old one, and return the weight that joined."""
        if old_index in self.slow_indexes:
            self.slow_indexes.add(new_index)
        self._start_peer(new_index, is_dial_only=self.cluster.get_address(old_index) is None)
        if is_graceful:
            # A peer whose handover times out departs like the others.
            with contextlib.suppress(PeerTimeoutError):
                self.cluster.leave_peer(old_index, timeout_s=_LEAVE_TIMEOUT_ROUNDS * self.config.round_period_s)
        self.cluster.destroy_peer(old_index)
        return self.workload.get_weight(new_index)
