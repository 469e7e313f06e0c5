"""Phases with no faults: the swarm at full rate, and the swarm once it agrees."""

import time

from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.convergence import measure_recovery
from pushsum.testing.benchmark.swarm import BenchmarkSwarm
from pushsum.testing.benchmark.usage import Figures, UsageInterval

# Often enough that peers never agree and so never skip a payload, and rare enough that exchanges dominate the cost.
_THROUGHPUT_UPDATE_PERIOD_ROUNDS = 10
_MAX_SETTLING_ROUNDS = 60
_SETTLING_CHECK_ROUNDS = 3


def observe_rounds(swarm: BenchmarkSwarm, round_count: int, indexes: list[int] | None = None) -> UsageInterval:
    start_time = time.monotonic()
    before = swarm.read_usage(indexes)
    swarm.sleep_rounds(round_count)
    # Start to start, because each reading of 1,000 peers takes a while.
    elapsed_rounds = swarm.count_rounds_since(start_time)
    return UsageInterval(before, swarm.read_usage(indexes), elapsed_rounds)


def measure_throughput(swarm: BenchmarkSwarm) -> Figures:
    """Count durable exchanges. A peer starts about one a round, so `round_period_s` sets the offered load."""
    config, update_index = swarm.config, swarm.allocate_update_index()
    swarm.cluster.run_probe(
        probes.start_updates, swarm.indexes, swarm.workload, update_index, _THROUGHPUT_UPDATE_PERIOD_ROUNDS
    )
    swarm.sleep_rounds(_SETTLING_CHECK_ROUNDS)
    interval = observe_rounds(swarm, config.phase_rounds)
    swarm.cluster.run_probe(probes.stop_updates, swarm.indexes)
    stop_time = time.monotonic()
    swarm.add_receipts(update_index)
    duration_s = interval.round_count * config.round_period_s
    return {
        "offered_exchanges_per_s": len(swarm.indexes) / config.round_period_s,
        "exchanges_per_s": interval.compute_total("shares_sent") / duration_s,
        "broken_exchanges_per_s": interval.compute_total("exchanges_broken") / duration_s,
        "syncs_per_s": interval.compute_total("syncs") / duration_s,
        "disk_bytes_per_s": interval.compute_total("disk_bytes_written") / duration_s,
        "bytes_sent_per_round": interval.compute_mean_per_round("bytes_sent"),
        **interval.summarize_costs(config.parameter_count, config.round_period_s),
        **interval.summarize_exchange_latency(),
        **measure_recovery(swarm, stop_time),
    }


def measure_idle(swarm: BenchmarkSwarm) -> Figures:
    """Wait until no payload moves, for a limited time, and then count what a round costs."""
    start_time = time.monotonic()
    while swarm.count_rounds_since(start_time) < _MAX_SETTLING_ROUNDS:
        if observe_rounds(swarm, _SETTLING_CHECK_ROUNDS).compute_total("values_sent") == 0:
            break
    settling_rounds = swarm.count_rounds_since(start_time)
    interval = observe_rounds(swarm, swarm.config.phase_rounds)
    return {
        "settling_rounds": settling_rounds,
        "bytes_sent_per_round": interval.compute_mean_per_round("bytes_sent"),
        "max_bytes_sent_per_round": max(interval.list_increases("bytes_sent")) / interval.round_count,
        **interval.summarize_costs(swarm.config.parameter_count, swarm.config.round_period_s),
        "error": measure_recovery(swarm, time.monotonic())["error"],
    }
