"""One benchmark run from start to final checks, and the summary of several."""

import math
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from pushsum.cluster import Cluster
from pushsum.errors import InvalidInputError
from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.config import ERROR_THRESHOLD, BenchmarkConfig
from pushsum.testing.benchmark.convergence import measure_convergence
from pushsum.testing.benchmark.faults import measure_faults
from pushsum.testing.benchmark.load import measure_load
from pushsum.testing.benchmark.machine import measure_pss_bytes, measure_sync_limit
from pushsum.testing.benchmark.steady_state import measure_idle, measure_throughput
from pushsum.testing.benchmark.swarm import BenchmarkSwarm
from pushsum.testing.benchmark.usage import Figures, UsageInterval, divide
from pushsum.testing.workloads import create_workload

_MAX_DRIFT = 1e-12
_PHASES: dict[str, Callable[[BenchmarkSwarm], Figures]] = {
    "convergence": measure_convergence,
    "throughput": measure_throughput,
    "load": measure_load,
    "faults": measure_faults,
    "idle": measure_idle,
}


@dataclass(frozen=True, slots=True)
class RunResult:
    seed: int
    # By phase, then by name.
    figures: dict[str, Figures]
    # The checks against receipts and the ledger that failed. The figures count only if this is empty.
    failures: list[str]


def run_benchmark(
    config: BenchmarkConfig, parent_directory: Path | None = None, report_phase: Callable[[str], None] = lambda _: None
) -> RunResult:
    """Run the phases on one swarm, in a temporary directory under `parent_directory`."""
    if sys.platform != "linux":
        raise InvalidInputError(f"the benchmark reads memory use from Linux's /proc; this system is {sys.platform}")
    workload = create_workload(config.workload, config.peer_count, config.parameter_count, config.seed)
    with tempfile.TemporaryDirectory(prefix="pushsum-bench-", dir=parent_directory) as directory:
        start_time = time.monotonic()
        with Cluster(
            directory,
            peers_per_process=config.peers_per_process,
            preload_modules=[probes.__name__, "numpy.random"],
            round_period_s=config.round_period_s,
            **config.settings,
        ) as cluster:
            swarm = BenchmarkSwarm(config, workload, cluster)
            report_phase("start")
            swarm.start_peers()
            figures = {"swarm": {"start_s": time.monotonic() - start_time}}
            swarm.sleep_rounds(config.warmup_rounds)
            if config.churn_per_hour:
                report_phase("churn")
                figures["churn"] = _measure_churn(swarm)
            for name, measure_phase in _PHASES.items():
                if name == "convergence" or name in config.phases:
                    report_phase(name)
                    figures[name] = measure_phase(swarm)
            report_phase("checks")
            figures["swarm"] |= _measure_swarm(swarm)
        if {"load", "faults"} & set(config.phases):
            figures["swarm"]["drift"] = swarm.target.measure_drift(map(cluster.get_data_directory, swarm.indexes))
        if (throughput := figures.get("throughput")) and throughput["syncs_per_s"]:
            append_size_bytes = round(throughput["disk_bytes_per_s"] / throughput["syncs_per_s"])
            throughput["sync_limit_per_s"] = measure_sync_limit(cluster.directory, append_size_bytes)
            throughput["sync_limit_fraction"] = throughput["syncs_per_s"] / throughput["sync_limit_per_s"]
    return RunResult(config.seed, figures, _list_failures(figures))


def summarize_runs(results: Sequence[RunResult]) -> dict[str, dict[str, dict[str, float]]]:
    """Return the median, minimum and maximum of every figure, over the runs that measured it."""
    samples: dict[str, dict[str, list[float]]] = {}
    for result in results:
        for phase, figures in result.figures.items():
            for name, value in figures.items():
                samples.setdefault(phase, {}).setdefault(name, []).append(value)
    return {phase: {name: _summarize_values(values) for name, values in samples[phase].items()} for phase in samples}


def _summarize_values(values: list[float]) -> dict[str, float]:
    # NaN is unordered, so with one among the values all three results would depend on its position.
    values = [value for value in values if not math.isnan(value)] or [math.nan]
    return {"median": statistics.median(values), "min": min(values), "max": max(values)}


def _measure_churn(swarm: BenchmarkSwarm) -> Figures:
    initial_usage = swarm.read_usage()
    replacement_count = swarm.run_churn(swarm.config.phase_rounds)
    interval = UsageInterval(initial_usage, swarm.read_usage(), swarm.config.phase_rounds)
    failed_count = interval.compute_total("dials_failed")
    # Connections are reused, so most contacts need no dial. Membership traffic is left out, which overstates the share.
    contact_count = failed_count + interval.compute_total("shares_sent") + interval.compute_total("agreements")
    return {
        "replaced_peer_count": replacement_count,
        "dials_per_round": interval.compute_mean_per_round("dials"),
        "dead_dial_fraction": divide(failed_count, interval.compute_total("dials")),
        "dead_contact_fraction": divide(failed_count, contact_count),
    }


def _measure_swarm(swarm: BenchmarkSwarm) -> Figures:
    pids = {swarm.cluster.get_pid(index) for index in swarm.indexes}
    audit = swarm.cluster.audit()
    return {
        "process_count": len(pids),
        "pss_bytes_per_peer": measure_pss_bytes(pids) / len(swarm.indexes),
        "weight_error": audit.weight_error,
        "live_weight_error": abs(audit.live_weight / swarm.target.weight - 1),
        "audit_problem_count": len(audit.mismatches) + len(audit.unreachable),
    }


def _list_failures(figures: dict[str, Figures]) -> list[str]:
    limits = {"weight_error": 0, "live_weight_error": _MAX_DRIFT, "audit_problem_count": 0, "drift": _MAX_DRIFT}
    failures = []
    for phase, phase_figures in figures.items():
        for name, value in phase_figures.items():
            limit = limits.get(name, ERROR_THRESHOLD if name.endswith("error") else None)
            if limit is not None and not value <= limit:
                failures.append(f"{phase}.{name} is {value:.3g}, above {limit:g}")
    return failures
