"""Measures how fast a large swarm converges, on links scaled so that a small model behaves like a full-size one."""

import gc
import math
import statistics
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from pushsum.accounts.layout import choose_stripe_count
from pushsum.errors import InvalidInputError
from pushsum.settings import SwarmSettings
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.generation_switch import measure_switch
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import measure_worst_errors
from pushsum.testing.simulator.tracking import measure_tracking
from pushsum.testing.simulator.traffic import TRAFFIC_KINDS, count_bytes_sent
from pushsum.testing.workloads import create_workload
from pushsum.wire.messages.calls import CHUNK_SIZE_BYTES

_STATE_SAMPLE_COUNT = 100
_MIN_CHUNK_SIZE_BYTES = 256
# Each simulated value takes about 40 bytes of memory.
_MAX_VALUE_COUNT, _DEFAULT_VALUE_COUNT = 1_000_000_000, 200_000_000
# With 8 stripes, most segments are then long enough to be rounded as those of a full-size model are.
_DEFAULT_PARAMETER_COUNT = 65_536
# About the duration of a sync on a phone, during which a real peer collects its next batch.
_MAX_BATCH_DELAY_ROUNDS = 0.002


@dataclass(frozen=True, slots=True)
class ConvergenceConfig:
    """One run: peers join, warm up and churn; then each saves one update, and the round count starts."""

    peer_count: int
    parameter_count: int | None = None
    workload: str = "reference"
    seed: int = 0
    slow_fraction: float = 0.0
    slowdown: float = 10.0
    # Whether `slowdown` applies only to the links of the slow peers, whose timers are then normal.
    slows_links_only: bool = False
    dial_only_fraction: float = 0.0
    # Peers behind NAT that can and cannot punch, and the fraction of pairs of the first kind that fail to.
    home_nat_fraction: float = 0.0
    symmetric_nat_fraction: float = 0.0
    punch_failure_fraction: float = 0.0
    # Each peer gets this many random earlier peers as seeds; with 0, all join through the first peer.
    seeds_per_peer: int = 3
    warmup_rounds: int = 15
    # The fraction of the peers that leave each hour, for `churn_rounds` after the warm-up. As many join.
    churn_per_hour: float = 0.0
    churn_rounds: int = 30
    max_rounds: int = 200
    # After convergence, each peer saves an update in each of its own rounds for this long.
    tracking_rounds: int = 12
    # After that, one peer gets a new generation.
    switch_generation: bool = False
    target_error: float = 1e-3
    link_bits_per_s: float = 20e6
    round_trip_s: float = 0.05
    # A share occupies the link for as long as one of a model of this size would.
    full_parameter_count: int = 5_000_000
    settings: SwarmSettings = field(default_factory=SwarmSettings)

    def __post_init__(self) -> None:
        if (value_count := self.peer_count * (self.parameter_count or 0)) > _MAX_VALUE_COUNT:
            raise InvalidInputError(
                f"peer_count * parameter_count must be at most {_MAX_VALUE_COUNT}, got {value_count}"
            )
        for name in (
            "slow_fraction",
            "dial_only_fraction",
            "home_nat_fraction",
            "symmetric_nat_fraction",
            "punch_failure_fraction",
        ):
            if not 0 <= getattr(self, name) <= 1:
                raise InvalidInputError(f"{name} must be between 0 and 1, got {getattr(self, name)}")
        for name in (
            "seeds_per_peer",
            "warmup_rounds",
            "churn_per_hour",
            "churn_rounds",
            "tracking_rounds",
            "round_trip_s",
        ):
            if not 0 <= getattr(self, name) < math.inf:
                raise InvalidInputError(f"{name} must be finite and not negative, got {getattr(self, name)}")
        if not 1 <= self.slowdown < math.inf:
            raise InvalidInputError(f"slowdown must be finite and at least 1, got {self.slowdown}")
        for name in ("peer_count", "max_rounds", "target_error", "link_bits_per_s", "full_parameter_count"):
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
    # Uploads, in units of one for each stripe.
    pushes_per_peer: float
    # Model data scaled to `full_parameter_count`, plus all other serialized messages; no TCP or TLS overhead.
    median_bytes_sent: float
    mean_bytes_sent: float
    busiest_bytes_sent: float
    mean_bytes_by_kind: dict[str, float]
    # `median_error`, `worst_error` and `current_fraction` while updates continue.
    tracking: dict[str, float]
    # The figures of `measure_switch`, with `switch_generation`.
    generation_switch: dict[str, float]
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


def simulate_convergence(
    config: ConvergenceConfig, on_round: Callable[[int, float], None] = lambda round_index, error: None
) -> ConvergenceResult:
    """Run one experiment. `on_round(round_index, error)` is called after each round."""
    # The default thresholds spend much of the time traversing the peers' long-lived objects.
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 20, 100)
    try:
        return measure_convergence(create_swarm(config), config, on_round)
    finally:
        gc.set_threshold(*thresholds)


def create_swarm(config: ConvergenceConfig) -> Swarm:
    """Return a swarm whose peers have joined within one round, and then warmed up."""
    size, period_s = config.parameter_count, config.settings.round_period_s
    size = min(_DEFAULT_PARAMETER_COUNT, _DEFAULT_VALUE_COUNT // config.peer_count) if size is None else size
    workload = create_workload(config.workload, config.peer_count, size, config.seed)
    links = LinkModel(
        config.link_bits_per_s / 8, config.round_trip_s, period_s / 10, config.full_parameter_count / size
    )
    stripe_count = min(size, choose_stripe_count(config.full_parameter_count))
    chunk_size_bytes = min(CHUNK_SIZE_BYTES, max(_MIN_CHUNK_SIZE_BYTES, round(CHUNK_SIZE_BYTES / links.model_scale)))
    max_batch_delay_s = _MAX_BATCH_DELAY_ROUNDS * period_s
    swarm_config = SwarmConfig(config.settings, links, stripe_count, None, max_batch_delay_s, chunk_size_bytes)
    swarm = Swarm(swarm_config, workload, Scheduler())
    listeners: list[str] = []
    for index in range(config.peer_count + math.ceil(2 * _get_churn_rate(config) * config.churn_rounds)):
        # Counting instead of drawing gives exactly the configured fraction; the first peer is fast and listens.
        is_slow = int((index + 1) * config.slow_fraction) > int(index * config.slow_fraction)
        name, is_dial_only = f"host{index}", index > 0 and swarm.rng.random() < config.dial_only_fraction
        seeds = swarm.rng.sample(listeners, min(config.seeds_per_peer, len(listeners))) or listeners[:1]
        fractions = config.home_nat_fraction, config.symmetric_nat_fraction
        (nat_kind,) = (
            swarm.rng.choices(("home", "symmetric", "none"), (*fractions, max(0, 1 - sum(fractions))))
            if index
            else ("none",)
        )
        swarm.traversal.punch_failure_fraction = config.punch_failure_fraction
        factor = config.slowdown if is_slow else 1.0
        slowdown, link_slowdown = (1.0, factor) if config.slows_links_only else (factor, 1.0)
        swarm.add_host(
            name, seeds, nat_kind=nat_kind, is_dial_only=is_dial_only, slowdown=slowdown, link_slowdown=link_slowdown
        )
        if index < config.peer_count:
            listeners += [] if is_dial_only or nat_kind != "none" else [name]
            swarm.scheduler.call_at(period_s * index / config.peer_count, swarm.add_peer, name)
    swarm.run_rounds(1 + config.warmup_rounds)
    return swarm


def measure_convergence(
    swarm: Swarm, config: ConvergenceConfig, on_round: Callable[[int, float], None]
) -> ConvergenceResult:
    before_churn = _read_counters(swarm, {})
    if rate := _get_churn_rate(config):
        FaultSchedule(swarm).run_faults({"join": rate, "leave": rate}, config.churn_rounds)
    start, start_cpu_s = _read_counters(swarm, {}), time.process_time()
    for name in list(swarm.devices):
        swarm.submit_update(name)
    errors: list[float] = []
    tensor_errors: list[float] = []
    while len(errors) < config.max_rounds and not (errors and tensor_errors[-1] <= config.target_error):
        swarm.run_rounds(1)
        if not (errors and errors[-1] <= config.target_error):
            growth, round_count = list(_read_counters(swarm, start).values()), len(errors) + 1
        error, tensor_error = measure_worst_errors(swarm)
        errors.append(float(error))
        tensor_errors.append(float(tensor_error))
        on_round(len(errors), error)
    totals, peer_rounds = sum(growth, Counter[str]()), len(growth) * round_count
    with_churn = sum(_read_counters(swarm, before_churn).values(), Counter[str]())
    bytes_sent = [count_bytes_sent(counters) for counters in growth]
    states = [device.state for device in swarm.devices.values() if device.state]
    serializer = SHARE_FORMAT.snapshot_serializer
    sample = states[:: max(1, len(states) // _STATE_SAMPLE_COUNT)]
    return ConvergenceResult(
        peer_count=len(growth),
        rounds=_count_rounds(errors, config.target_error),
        worst_tensor_rounds=_count_rounds(tensor_errors, config.target_error),
        errors=errors,
        pushes_per_peer=totals["uploads"] / swarm.config.stripe_count / len(growth),
        median_bytes_sent=statistics.median(bytes_sent),
        mean_bytes_sent=statistics.fmean(bytes_sent),
        busiest_bytes_sent=max(bytes_sent),
        mean_bytes_by_kind={kind: totals[f"{kind}_bytes"] / len(growth) for kind in TRAFFIC_KINDS},
        control_bytes_per_peer_round=totals["control_bytes"] / peer_rounds,
        messages_per_peer_round=totals["messages"] / peer_rounds,
        dials_per_peer_round=totals["dials"] / peer_rounds,
        syncs_per_peer_round=totals["syncs"] / peer_rounds,
        cpu_ms_per_peer_round=1e3 * (time.process_time() - start_cpu_s) / len(growth) / len(errors),
        dead_dial_fraction=with_churn["dead_dials"] / max(with_churn["dials"], 1),
        mean_state_bytes=statistics.fmean(sum(map(len, serializer.encode(state))) for state in sample),
        counters={name: count / len(growth) for name, count in sorted(totals.items())},
        tracking=measure_tracking(swarm, config.tracking_rounds),
        generation_switch=measure_switch(swarm, config.max_rounds) if config.switch_generation else {},
    )


def _get_churn_rate(config: ConvergenceConfig) -> float:
    """Return the mean number of peers that leave in a round."""
    return config.churn_per_hour * config.peer_count * config.settings.round_period_s / 3600


def _read_counters(swarm: Swarm, earlier: dict[str, Counter[str]]) -> dict[str, Counter[str]]:
    """Return the growth of each peer's counters since `earlier`."""
    return {
        name: Counter({**status.counters, **device.config.host.counters}) - earlier.get(name, Counter())
        for name, device in list(swarm.devices.items())
        if (status := device.get_status())
    }


def _count_rounds(errors: list[float], target_error: float) -> int | None:
    """Return the round from which every error is within `target_error`."""
    last_miss = max((index + 1 for index, error in enumerate(errors) if not error <= target_error), default=0)
    return last_miss + 1 if last_miss < len(errors) else None
