"""The faults phase: how much longer convergence takes when 10% of the peers stop in the middle of a transfer."""

import time
from collections.abc import Callable

from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.convergence import measure_recovery
from pushsum.testing.benchmark.swarm import BenchmarkSwarm
from pushsum.testing.benchmark.usage import Figures, UsageInterval
from pushsum.threads import map_in_threads

_ROUNDS_BEFORE_FAULT = 2
_TRANSFER_TIMEOUT_ROUNDS = 2
_OUTAGE_ROUNDS = 5


def restart_peers(swarm: BenchmarkSwarm, indexes: list[int]) -> Figures:
    """Restart all of `indexes` at once, and report the longest time until one of them answered calls."""

    def time_restart(index: int) -> float:
        start_time = time.monotonic()
        swarm.cluster.restart_peer(index)
        return time.monotonic() - start_time

    recovery_s = max(map_in_threads(time_restart, indexes))
    peak_rss_bytes = max(usage.peak_rss_bytes for usage in swarm.read_usage(indexes).values())
    return {"recovery_s": recovery_s, "recovery_peak_rss_bytes": peak_rss_bytes}


def measure_faults(swarm: BenchmarkSwarm) -> Figures:
    """Converge three times on fresh updates: with no fault, with kills, and with pauses.

    The extra rounds of a fault exclude the outage itself, in which convergence is impossible.
    """
    cluster = swarm.cluster
    update_index, start_time = _start_updates(swarm)
    fault_free = measure_recovery(swarm, start_time)
    swarm.verify_receipts(update_index)
    figures: Figures = {f"fault_free_{name}": value for name, value in fault_free.items()}

    def resume_peers(swarm: BenchmarkSwarm, indexes: list[int]) -> Figures:
        map_in_threads(cluster.resume_peer, indexes)
        return {}

    for fault, stop_peer, restore_peers in (
        ("kill", cluster.kill_peer, restart_peers),
        ("pause", cluster.pause_peer, resume_peers),
    ):
        result = _converge_through_fault(swarm, stop_peer, restore_peers)
        result["extra_rounds"] = result["rounds"] - result["outage_rounds"] - fault_free["rounds"]
        figures |= {f"{fault}_{name}": value for name, value in result.items()}
    return figures


def _start_updates(swarm: BenchmarkSwarm) -> tuple[int, float]:
    update_index = swarm.prepare_updates()
    start_time = time.monotonic()
    swarm.submit_updates(update_index)
    return update_index, start_time


def _converge_through_fault(
    swarm: BenchmarkSwarm,
    stop_peer: Callable[[int], None],
    restore_peers: Callable[[BenchmarkSwarm, list[int]], Figures],
) -> Figures:
    faulty_indexes = swarm.choose_faulty_indexes(swarm.indexes)
    healthy_indexes = sorted(set(swarm.indexes) - set(faulty_indexes))

    def stop_during_transfer(index: int) -> float:
        swarm.cluster.run_probe(probes.wait_for_transfer, [index], _TRANSFER_TIMEOUT_ROUNDS)
        stop_peer(index)
        return swarm.count_rounds_since(start_time)

    initial_usage = swarm.read_usage(healthy_indexes)
    update_index, start_time = _start_updates(swarm)
    swarm.sleep_rounds(_ROUNDS_BEFORE_FAULT)
    # From the last stop, so that the outage is never overstated.
    stop_round = max(map_in_threads(stop_during_transfer, faulty_indexes))
    swarm.sleep_rounds(_OUTAGE_ROUNDS)
    figures = {"outage_rounds": swarm.count_rounds_since(start_time) - stop_round}
    figures |= restore_peers(swarm, faulty_indexes) | measure_recovery(swarm, start_time)
    swarm.verify_receipts(update_index)
    interval = UsageInterval(initial_usage, swarm.read_usage(healthy_indexes), figures["rounds"])
    return figures | {"broken_exchanges": interval.compute_total("exchanges_broken")}
