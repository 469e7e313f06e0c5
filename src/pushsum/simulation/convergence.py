"""Measures how fast a large swarm converges, on links scaled so that a small model behaves like a full-size one."""

import gc
import math
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from pushsum.arrays import Array
from pushsum.errors import InvalidInputError
from pushsum.ledger.state import STATE_SERIALIZER, create_state
from pushsum.settings import SwarmSettings
from pushsum.simulation.network import Host, LinkModel, Network
from pushsum.simulation.node import MemoryPersistence, Node, NodeConfig, World, get_address
from pushsum.simulation.scheduler import Scheduler
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.workloads import create_workload

_LEAVE_TIMEOUT_ROUNDS = 6
_STATE_SAMPLE_COUNT = 100
# Each simulated value takes about 30 bytes of memory.
_MAX_VALUE_COUNT = 1_000_000_000


@dataclass(frozen=True, slots=True)
class ConvergenceConfig:
    """One run: peers join, warm up and churn; then each saves one update, and the round count starts."""

    peer_count: int
    parameter_count: int = 1024
    workload: str = "reference"
    seed: int = 0
    slow_fraction: float = 0.0
    slowdown: float = 10.0
    dial_only_fraction: float = 0.0
    # Each peer gets this many random earlier peers as seeds; with 0, all join through the first peer.
    seeds_per_peer: int = 3
    warmup_rounds: int = 15
    # The fraction of the peers that leave each hour, for `churn_rounds` after the warm-up. As many join.
    churn_per_hour: float = 0.0
    churn_rounds: int = 30
    max_rounds: int = 200
    target_error: float = 1e-3
    link_bits_per_s: float = 20e6
    round_trip_s: float = 0.05
    # A share occupies the link for as long as one of a model of this size would.
    full_parameter_count: int = 5_000_000
    settings: SwarmSettings = field(default_factory=SwarmSettings)

    def __post_init__(self) -> None:
        if (value_count := self.peer_count * self.parameter_count) > _MAX_VALUE_COUNT:
            raise InvalidInputError(
                f"peer_count * parameter_count must be at most {_MAX_VALUE_COUNT}, got {value_count}"
            )
        for name in ("slow_fraction", "dial_only_fraction"):
            if not 0 <= getattr(self, name) <= 1:
                raise InvalidInputError(f"{name} must be between 0 and 1, got {getattr(self, name)}")
        for name in ("seeds_per_peer", "warmup_rounds", "churn_per_hour", "churn_rounds", "round_trip_s"):
            if not 0 <= getattr(self, name) < math.inf:
                raise InvalidInputError(f"{name} must be finite and not negative, got {getattr(self, name)}")
        if not 1 <= self.slowdown < math.inf:
            raise InvalidInputError(f"slowdown must be finite and at least 1, got {self.slowdown}")
        for name in ("max_rounds", "target_error", "link_bits_per_s", "full_parameter_count"):
            if not 0 < getattr(self, name) < math.inf:
                raise InvalidInputError(f"{name} must be finite and positive, got {getattr(self, name)}")


@dataclass(frozen=True, slots=True)
class ConvergenceResult:
    """Errors are those of the worst peer. Totals run from the updates until the whole model reaches the target."""

    peer_count: int
    # None if `max_rounds` was not enough.
    rounds: int | None
    worst_tensor_rounds: int | None
    # The whole model's error after each round.
    errors: list[float]
    pushes_per_peer: float
    # Model data scaled to `full_parameter_count`, plus all other serialized messages; no TCP or TLS overhead.
    median_bytes_sent: float
    mean_bytes_sent: float
    busiest_bytes_sent: float
    control_bytes_per_peer_round: float
    messages_per_peer_round: float
    dials_per_peer_round: float
    syncs_per_peer_round: float
    # The simulator's own time is included.
    cpu_ms_per_peer_round: float
    # Over the churn, and the rounds after it.
    dead_dial_fraction: float
    mean_state_bytes: float
    # The means per peer of the core's counters.
    counters: dict[str, float]


@dataclass(frozen=True, slots=True)
class _Reading:
    time_s: float
    cpu_s: float
    counters_by_peer: dict[int, Counter[str]]

    def subtract(self, earlier: "_Reading") -> list[Counter[str]]:
        """Return the growth of each peer's counters since `earlier`."""
        return [
            counters - earlier.counters_by_peer.get(index, Counter())
            for index, counters in self.counters_by_peer.items()
        ]


class ConvergenceSimulation:
    """A swarm without crashes. `run` is the whole experiment; its callback may inspect `nodes`."""

    def __init__(self, config: ConvergenceConfig) -> None:
        self.config = config
        self.nodes: dict[int, Node] = {}
        self._workload = create_workload(config.workload, config.peer_count, config.parameter_count, config.seed)
        self._schema = TensorSchema.from_tensors(self._workload.get_model(0))
        self._rng = random.Random(config.seed)
        self._scheduler = Scheduler()
        self._period_s = config.settings.round_period_s
        model_scale = config.full_parameter_count / config.parameter_count
        self._network = Network(
            self._scheduler, self._rng, LinkModel(config.round_trip_s, 0.1 * self._period_s, model_scale)
        )
        self._world = World(self._scheduler, self._network, self._rng, config.settings)
        self._listener_indexes: list[int] = []
        self._persistence: list[MemoryPersistence] = []
        self._total_mass = np.zeros(config.parameter_count)
        self._total_weight = 0.0

    def run(self, on_round: Callable[[int, float], None]) -> ConvergenceResult:
        config = self.config
        for _ in range(config.peer_count):
            self._scheduler.call_at(self._rng.random() * self._period_s, self._add_peer)
        self._scheduler.run_for((1 + config.warmup_rounds) * self._period_s)
        before_churn = self._take_reading()
        if config.churn_per_hour:
            self._run_churn()
        for index in list(self.nodes):
            self._submit_update(index)
        start, end = self._take_reading(), None
        errors: list[float] = []
        tensor_errors: list[float] = []
        for round_index in range(1, config.max_rounds + 1):
            self._scheduler.run_for(self._period_s)
            error, tensor_error = self._measure_errors()
            errors.append(error)
            tensor_errors.append(tensor_error)
            on_round(round_index, error)
            if error <= config.target_error:
                end = end or self._take_reading()
            if max(error, tensor_error) <= config.target_error:
                break
        return self._build_result(errors, tensor_errors, before_churn, start, end or self._take_reading())

    def _build_result(
        self, errors: list[float], tensor_errors: list[float], before_churn: _Reading, start: _Reading, end: _Reading
    ) -> ConvergenceResult:
        config = self.config
        growth, growth_with_churn = end.subtract(start), end.subtract(before_churn)
        totals, totals_with_churn = sum(growth, Counter[str]()), sum(growth_with_churn, Counter[str]())
        bytes_sent = [counters["control_bytes"] + counters["scaled_model_bytes"] for counters in growth]
        peer_rounds = len(growth) * (end.time_s - start.time_s) / self._period_s
        return ConvergenceResult(
            peer_count=len(growth),
            rounds=_count_rounds(errors, config.target_error),
            worst_tensor_rounds=_count_rounds(tensor_errors, config.target_error),
            errors=errors,
            pushes_per_peer=totals["values_sent"] / config.parameter_count / len(growth),
            median_bytes_sent=statistics.median(bytes_sent),
            mean_bytes_sent=statistics.fmean(bytes_sent),
            busiest_bytes_sent=max(bytes_sent),
            control_bytes_per_peer_round=totals["control_bytes"] / peer_rounds,
            messages_per_peer_round=totals["messages"] / peer_rounds,
            dials_per_peer_round=totals["dials"] / peer_rounds,
            syncs_per_peer_round=totals["syncs"] / peer_rounds,
            cpu_ms_per_peer_round=1e3 * (end.cpu_s - start.cpu_s) / peer_rounds,
            dead_dial_fraction=totals_with_churn["dead_dials"] / max(totals_with_churn["dials"], 1),
            mean_state_bytes=self._measure_state_bytes(),
            counters={name: total / len(growth) for name, total in sorted(totals.items())},
        )

    def _add_peer(self) -> None:
        config, rng, index = self.config, self._rng, len(self._persistence)
        # Counting instead of drawing gives exactly the configured fractions; the first peer is fast and listens.
        is_slow = int((index + 1) * config.slow_fraction) > int(index * config.slow_fraction)
        is_dial_only = index > 0 and rng.random() < config.dial_only_fraction
        slowdown = config.slowdown if is_slow else 1.0
        host = self._network.hosts[f"host{index}"] = Host(f"host{index}", config.link_bits_per_s / 8 / slowdown)
        listeners = self._listener_indexes
        seed_indexes = rng.sample(listeners, min(config.seeds_per_peer, len(listeners))) or listeners[:1]
        seeds = tuple(get_address(self.nodes[seed_index].config.host) for seed_index in seed_indexes)
        if not is_dial_only:
            listeners.append(index)
        self._persistence.append(MemoryPersistence())
        self.nodes[index] = Node(self._world, NodeConfig(host, seeds, is_dial_only, slowdown), self._persistence[index])
        model, weight = self._schema.flatten(self._workload.get_model(index)), self._workload.get_weight(index)
        self._total_mass += weight * model.astype(np.float64)
        self._total_weight += weight
        self.nodes[index].start(create_state("simulation", self._schema, model, weight, False))

    def _run_churn(self) -> None:
        config = self.config
        duration_s = config.churn_rounds * self._period_s
        for _ in range(round(config.churn_per_hour * config.peer_count * duration_s / 3600)):
            self._scheduler.call_later(self._rng.random() * duration_s, self._add_peer)
            self._scheduler.call_later(self._rng.random() * duration_s, self._remove_random_peer)
        self._scheduler.run_for(duration_s)

    def _remove_random_peer(self) -> None:
        index = self._rng.choice(list(self.nodes))

        def forget_peer() -> None:
            if not self.nodes.pop(index).config.is_dial_only:
                self._listener_indexes.remove(index)

        self.nodes[index].hand_over(_LEAVE_TIMEOUT_ROUNDS * self._period_s, forget_peer, is_permanent=True)

    def _submit_update(self, index: int) -> None:
        node = self.nodes[index]
        if node.core.phase == "active":
            delta = self._schema.flatten(self._workload.create_update(index))
            self._total_mass += self._workload.get_weight(index) * delta.astype(np.float64)
            node.run_step(node.core.submit_update, delta, "update", node.now)

    def _measure_errors(self) -> tuple[float, float]:
        """Return the worst peer's relative distance from the target: for the model, and for the worst tensor."""
        target, starts = self._total_mass / self._total_weight, self._schema.bounds[:-1]
        estimates: Array = np.array([node.core.state.holding.estimate for node in self.nodes.values()])
        estimates -= target
        distances = np.add.reduceat(np.square(estimates, out=estimates), starts, axis=1)
        norms = np.add.reduceat(target**2, starts)
        return math.sqrt(distances.sum(axis=1).max() / norms.sum()), math.sqrt((distances / norms).max())

    def _take_reading(self) -> _Reading:
        counters = {}
        for index, node in self.nodes.items():
            counters[index] = Counter({**node.core.get_status(node.now).counters, **node.config.host.counters})
            counters[index]["syncs"] = self._persistence[index].sync_count
        return _Reading(self._scheduler.now, time.process_time(), counters)

    def _measure_state_bytes(self) -> float:
        nodes = list(self.nodes.values())
        sample = nodes[:: max(1, len(nodes) // _STATE_SAMPLE_COUNT)]
        return statistics.fmean(sum(map(len, STATE_SERIALIZER.encode(node.core.state))) for node in sample)


def simulate_convergence(
    config: ConvergenceConfig, on_round: Callable[[int, float], None] = lambda round_index, error: None
) -> ConvergenceResult:
    """Run one experiment. `on_round(round_index, error)` is called after each round."""
    # The default thresholds spend much of the time traversing the peers' long-lived objects.
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 20, 100)
    try:
        return ConvergenceSimulation(config).run(on_round)
    finally:
        gc.set_threshold(*thresholds)


def _count_rounds(errors: list[float], target_error: float) -> int | None:
    """Return the round from which every error is within `target_error`."""
    last_miss = max((index + 1 for index, error in enumerate(errors) if not error <= target_error), default=0)
    return last_miss + 1 if last_miss < len(errors) else None
