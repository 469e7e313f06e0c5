"""One benchmark run, which is a scenario for each phase, and the summary of several runs."""

import math
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from pushsum.errors import InvalidInputError
from pushsum.testing.benchmark.config import ERROR_THRESHOLD, BenchmarkConfig
from pushsum.testing.benchmark.figures import Figures, RunRecords
from pushsum.testing.benchmark.machine import measure_sync_limit
from pushsum.testing.benchmark.phases import create_phases
from pushsum.testing.oracle.checker import CheckResult, check_summaries
from pushsum.testing.oracle.history import read_history
from pushsum.testing.scenarios.runner import HISTORY_FILE_NAME, run_scenario


@dataclass(frozen=True, slots=True)
class RunResult:
    seed: int
    # By phase, then by name.
    figures: dict[str, Figures]
    # The checks against receipts that failed. The figures count only if this is empty.
    failures: list[str]


def run_benchmark(
    config: BenchmarkConfig, parent_directory: Path | None = None, report_phase: Callable[[str], None] = lambda _: None
) -> RunResult:
    """Run each phase on a fresh swarm, in a temporary directory under `parent_directory`."""
    if sys.platform != "linux":
        raise InvalidInputError(f"the benchmark reads memory use from Linux's /proc; this system is {sys.platform}")
    result = RunResult(config.seed, {}, [])
    for name, (scenario, compute_figures) in create_phases(config).items():
        report_phase(name)
        with tempfile.TemporaryDirectory(prefix="pushsum-bench-", dir=parent_directory) as directory_name:
            directory, start_unix_time = Path(directory_name), time.time()
            check_result, _ = check_summaries([run_scenario(scenario, directory)])
            records = RunRecords(scenario, check_result, read_history(directory / HISTORY_FILE_NAME))
            figures = result.figures[name] = compute_figures(records) | records.summarize_nat() | check_result.resources
            if name == "throughput" and figures["syncs_per_s"]:
                append_size_bytes = round(figures["disk_bytes_per_s"] / figures["syncs_per_s"])
                figures["sync_limit_per_s"] = measure_sync_limit(directory, append_size_bytes)
                figures["sync_limit_fraction"] = figures["syncs_per_s"] / figures["sync_limit_per_s"]
        if name.startswith("faults"):
            # Convergence is impossible during the outage itself.
            fault_free_rounds = result.figures["convergence"].get("rounds", math.nan)
            figures["extra_rounds"] = figures.get("rounds", math.nan) - figures["outage_rounds"] - fault_free_rounds
        figures["start_s"] = records.start_unix_time - start_unix_time
        figures |= {
            "error": check_result.error,
            "weight_error": check_result.weight_error,
            "drift": check_result.mass_drift,
        }
        result.failures.extend(f"phase {name}: {failure}" for failure in _list_failures(check_result))
    return result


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


def _list_failures(check_result: CheckResult) -> list[str]:
    failures = list(check_result.violations)
    # Every stopped peer has returned, so only a destroyed disk can have lost a join or an update.
    if not check_result.departed_weight and not check_result.error_against_receipts <= ERROR_THRESHOLD:
        failures.append(f"the error against the receipts is {check_result.error_against_receipts:.3g}")
    if check_result.name.startswith("suspend") and (count := check_result.counters.get("handovers_timed_out")):
        failures.append(f"{count} calls to suspend timed out")
    return failures
