"""Rounds and bytes from the first update until the worst peer is within the error threshold."""

import statistics
import time
from collections.abc import Callable
from operator import attrgetter

from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.config import ERROR_THRESHOLD
from pushsum.testing.benchmark.swarm import BenchmarkSwarm
from pushsum.testing.benchmark.usage import Figures, UsageInterval, divide

_POLL_PERIOD_ROUNDS = 0.1
# Used while the watched peer's error is over 10 times the threshold.
_SLOW_POLL_PERIOD_ROUNDS = 0.5
_BATCH_SIZE = 32
_HOLD_ROUNDS = 3

Samples = dict[int, probes.ErrorSample]


def wait_for_convergence(
    swarm: BenchmarkSwarm, start_time: float, get_error: Callable[[probes.ErrorSample], float] = attrgetter("error")
) -> Samples:
    """Return a sample of every peer: the first with all within the threshold, or one taken at `max_rounds`.

    One peer above the threshold proves that the swarm has not converged, so only that one is polled. When it passes,
    a batch of the others is searched for the next, and then all of them. A peer is measured about twice in all.
    """
    pending_indexes, batch_size = list(swarm.indexes), 1
    while swarm.count_rounds_since(start_time) < swarm.config.max_rounds:
        is_final_check, check_time = not pending_indexes or batch_size > _BATCH_SIZE, time.monotonic()
        samples = sample_errors(swarm, swarm.indexes if is_final_check else pending_indexes[:batch_size])
        errors = {index: get_error(sample) for index, sample in samples.items()}
        failing = sorted((index for index in errors if not errors[index] <= ERROR_THRESHOLD), key=errors.__getitem__)
        pending_indexes = failing[::-1] + ([] if is_final_check else pending_indexes[batch_size:])
        if failing:
            swarm.last_failure_time = check_time
            batch_size = 1
            is_distant = errors[pending_indexes[0]] > 10 * ERROR_THRESHOLD
            swarm.sleep_rounds(_SLOW_POLL_PERIOD_ROUNDS if is_distant else _POLL_PERIOD_ROUNDS)
        elif is_final_check:
            return samples
        else:
            batch_size *= _BATCH_SIZE
    return sample_errors(swarm, swarm.indexes)


def sample_errors(swarm: BenchmarkSwarm, indexes: list[int]) -> Samples:
    return swarm.cluster.run_probe(probes.measure_error, indexes, swarm.target.path)


def get_worst_error(samples: Samples) -> float:
    return max(sample.error for sample in samples.values())


def measure_recovery(swarm: BenchmarkSwarm, start_time: float) -> Figures:
    """Wait for convergence after a phase has changed the target, which checks that phase's answer."""
    error = get_worst_error(wait_for_convergence(swarm, start_time))
    return {"rounds": swarm.count_rounds_since(start_time), "error": error}


def measure_convergence(swarm: BenchmarkSwarm) -> Figures:
    """Save one update on every peer, and count until the end of the check that finds them all converged."""
    config = swarm.config
    update_index = swarm.prepare_updates()
    initial_usage = swarm.read_usage()
    start_time = time.monotonic()
    swarm.submit_updates(update_index)
    submit_rounds = swarm.count_rounds_since(start_time)
    # Disk and CPU costs are counted from here, so that they exclude the update.
    submitted_usage = swarm.read_usage()
    samples = wait_for_convergence(swarm, start_time)
    rounds = tensor_rounds = swarm.count_rounds_since(start_time)
    detection_rounds = swarm.count_rounds_since(max(start_time, swarm.last_failure_time))
    if max(sample.worst_tensor_error for sample in samples.values()) > ERROR_THRESHOLD:
        wait_for_convergence(swarm, start_time, attrgetter("worst_tensor_error"))
        tensor_rounds = swarm.count_rounds_since(start_time)
    swarm.verify_receipts(update_index)
    swarm.sleep_rounds(_HOLD_ROUNDS)
    later_samples = sample_errors(swarm, swarm.indexes)
    final_usage = {index: sample.usage for index, sample in samples.items()}
    whole = UsageInterval(initial_usage, final_usage, rounds)
    mixing = UsageInterval(submitted_usage, final_usage, rounds - submit_rounds)
    byte_counts = whole.list_increases("bytes_sent")
    return {
        "rounds": rounds,
        "error": get_worst_error(samples),
        "worst_tensor_rounds": tensor_rounds,
        "later_error": get_worst_error(later_samples),
        "later_worst_tensor_error": max(sample.worst_tensor_error for sample in later_samples.values()),
        # The most by which `rounds` can overstate the time of convergence.
        "detection_rounds": detection_rounds,
        "submit_rounds": submit_rounds,
        "pushes_per_peer": whole.compute_mean("values_sent") / config.parameter_count,
        "exchanges_per_peer": whole.compute_mean("shares_sent"),
        "broken_exchanges_per_peer": whole.compute_mean("exchanges_broken"),
        "bytes_per_parameter": statistics.fmean(byte_counts) / config.parameter_count,
        "mean_bytes_sent": statistics.fmean(byte_counts),
        "median_bytes_sent": statistics.median(byte_counts),
        "max_bytes_sent": max(byte_counts),
        "busiest_over_median": divide(max(byte_counts), statistics.median(byte_counts)),
        "leaf_count": sum(usage.is_leaf for usage in final_usage.values()),
        "peak_rss_bytes": max(usage.peak_rss_bytes for usage in final_usage.values()),
        **mixing.summarize_costs(config.parameter_count, config.round_period_s),
        **mixing.summarize_exchange_latency(),
    }
