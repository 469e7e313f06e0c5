"""Holds the summaries of all machines against the promises."""

import functools
import math
import operator
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar, get_args

import numpy as np

from pushsum.base.arrays import Float64Array
from pushsum.core.audit import compute_running_audit
from pushsum.errors import InvalidInputError
from pushsum.testing.oracle import accounting, limits, stability, tracking
from pushsum.testing.oracle.accounting import UNITS_PER_WEIGHT, Reconciliation
from pushsum.testing.oracle.disks import decode_report
from pushsum.testing.oracle.projection import compute_norms
from pushsum.testing.oracle.summary import MachineSummary, Promise, SampleSummary
from pushsum.testing.reports.timeline import Timeline
from pushsum.testing.scenarios.definition import Scenario

T = TypeVar("T")
MAX_LISTED_VIOLATION_COUNT = 50
BYTE_COUNTERS = ("bytes_sent", "payload_bytes_sent", "disk_bytes_written")


@dataclass(frozen=True, slots=True)
class CheckResult:
    """The outcome of a run. docs/scenarios.md defines each field."""

    name: str
    passed: bool
    peer_count: int
    machine_count: int
    parameter_count: int
    round_period_s: float
    round_count: int
    update_count: int
    rounds_to_converge: float | None
    bytes_per_peer_to_converge: int | None
    busiest_over_median_bytes: float | None
    error: float
    tensor_error: float
    error_against_receipts: float
    joined_weight: float
    live_weight: float
    departed_weight: float
    weight_error: float
    mass_drift: float
    promises_kept: dict[str, bool]
    convergence: dict[str, float]
    tracking: dict[str, float]
    resources: dict[str, float]
    trends: dict[str, limits.Trend]
    violation_count: int
    violations: list[str]
    warnings: list[str]
    counters: dict[str, int]


@dataclass(slots=True)
class _Point:
    """One sample of the whole swarm."""

    time_s: float
    # For the whole model, then for each tensor.
    errors: Float64Array
    counters: Counter[str]
    bytes_sent_by_peer: Counter[int]


def check_summaries(summaries: Sequence[MachineSummary]) -> tuple[CheckResult, Timeline]:
    """Return the result of one run, and its timeline for a report."""
    _check_completeness(summaries)
    scenario, bounds = summaries[0].scenario, summaries[0].bounds
    balance = functools.reduce(operator.add, (summary.balance for summary in summaries))
    result = accounting.reconcile_balance(balance, scenario, bounds)
    target = _compute_target(summaries, balance)
    points = _merge_samples(summaries, target)
    quiet_time_s = max(summary.quiet_time_s for summary in summaries)
    running_peers = {peer for summary in summaries for peer in summary.running_peers}
    until_converged = _truncate_at_convergence(points, running_peers, quiet_time_s, scenario.checks.target_error)
    convergence = _compute_convergence_figures(until_converged, scenario, len(running_peers))
    round_period_s = scenario.settings.round_period_s
    rounds = round((until_converged[-1].time_s - quiet_time_s) / round_period_s, 1) if until_converged else None
    counters = _sum_counters(summary.counters for summary in summaries)

    promises, violations = _collect_violations(summaries)
    violations += result.violations
    if scenario.checks.audit:
        violations += [("conservation", text) for text in _check_audit(summaries, result)]
    if rounds is None or rounds > scenario.checks.convergence_rounds:
        outcome = f"it ended at {points[-1].errors.max():.3g}" if rounds is None else f"it took {rounds:g}"
        goal = f"{scenario.checks.target_error:g} in {scenario.checks.convergence_rounds} rounds"
        violations.append(("convergence", f"the worst tensor's error did not settle within {goal}: {outcome}"))
    maxima = _merge_measurements(summaries)
    trends = limits.compute_trends(maxima, scenario.duration_s)
    violations += [("limit", text) for text in limits.list_violations(trends, scenario.checks)]

    bytes_sent = _sum_counters(point.bytes_sent_by_peer for point in points).values()
    median_bytes_sent = statistics.median(bytes_sent or [0])
    check_result = CheckResult(
        name=scenario.name,
        passed=not violations,
        peer_count=len(running_peers),
        machine_count=len(summaries),
        parameter_count=scenario.load.parameter_count,
        round_period_s=round_period_s,
        round_count=round(points[-1].time_s / round_period_s),
        update_count=sum(summary.update_count for summary in summaries),
        rounds_to_converge=rounds,
        bytes_per_peer_to_converge=int(convergence["mean_bytes_sent"]) if convergence else None,
        busiest_over_median_bytes=max(bytes_sent) / median_bytes_sent if median_bytes_sent else None,
        error=float(points[-1].errors[0]),
        tensor_error=float(points[-1].errors[1:].max()),
        error_against_receipts=float(_bound_final_errors(summaries, balance.contributed.compute_average())[0]),
        joined_weight=balance.contributed.weight_units / UNITS_PER_WEIGHT,
        live_weight=result.live_weight_units / UNITS_PER_WEIGHT,
        departed_weight=result.departed_weight_units / UNITS_PER_WEIGHT,
        weight_error=result.weight_error_units / UNITS_PER_WEIGHT,
        mass_drift=result.mass_drift,
        promises_kept={name: all(name != broken for broken, _ in violations) for name in promises},
        convergence=convergence,
        tracking=tracking.compute_figures([summary.tracked_rounds for summary in summaries]),
        resources={
            name: max((value for (_, other_name), value in maxima.items() if other_name == name), default=math.nan)
            for name in ("peak_rss_bytes", "pss_bytes_per_peer", "descriptor_count", "disk_bytes")
        },
        trends=trends,
        violation_count=len(violations),
        violations=[f"{promise}: {text}" for promise, text in violations[:MAX_LISTED_VIOLATION_COUNT]],
        warnings=[
            f"machine {summary.machine_index} {text}"
            for summary in summaries
            if (text := scenario.describe_late_start(summary.ready_time_s))
        ],
        counters=dict(sorted(counters.items())),
    )
    return check_result, _build_timeline(summaries, points, maxima, check_result)


def _compute_target(summaries: Sequence[MachineSummary], balance: accounting.Balance) -> Float64Array:
    references = [summary.reference for summary in summaries if summary.running_peers]
    if references and not summaries[0].scenario.has_exact_target:
        return np.asarray(np.mean(references, axis=0))
    running = functools.reduce(operator.add, (summary.running for summary in summaries))
    return balance.compute_target(running, summaries[0].stripe_bounds)


def _collect_violations(summaries: Sequence[MachineSummary]) -> tuple[list[str], list[tuple[str, str]]]:
    """Return the promises that the run checks, and their violations in the machines' samples and inspections."""
    scenario, bounds = summaries[0].scenario, summaries[0].bounds
    promises = [name for name in get_args(Promise) if any(name not in each.unchecked_promises for each in summaries)]
    violations: list[tuple[str, str]] = [
        (name, text) for summary in summaries for name, text in summary.violations if name in promises
    ]
    if (texts := stability.list_violations([each.stability for each in summaries], scenario, bounds)) is None:
        promises.remove("stability")
    return promises, violations + [("stability", text) for text in texts or ()]


def _sum_counters(counters: Iterable[Mapping[T, int]]) -> Counter[T]:
    total: Counter[T] = Counter()
    for counter in counters:
        total.update(counter)
    return total


def _check_completeness(summaries: Sequence[MachineSummary]) -> None:
    first = summaries[0]
    if any((other.scenario, other.machine_count) != (first.scenario, first.machine_count) for other in summaries):
        raise InvalidInputError("the summaries come from different scenarios or machine counts")
    counts = Counter(summary.machine_index for summary in summaries)
    for index in range(first.machine_count):
        if counts[index] != 1:
            raise InvalidInputError(
                f"expected one summary of machine {index} of {first.machine_count}, got {counts[index]}"
            )


def _check_audit(summaries: Sequence[MachineSummary], result: Reconciliation) -> list[str]:
    """Compare the product's audit, which sees only the surviving disks, with the checker's totals."""
    reports = dict(enumerate(decode_report(report) for summary in summaries for report in summary.audit_reports))
    audit = compute_running_audit(reports, reports)
    violations = [f"the audit reports that {text}" for text in audit.mismatches]
    for name, reported, units in (
        ("live", audit.live_weight, result.live_weight_units),
        ("departed", audit.departed_weight, result.departed_weight_units),
        ("joined", audit.joined_weight, result.live_weight_units + result.departed_weight_units),
    ):
        if reported != (expected := units / UNITS_PER_WEIGHT):
            violations.append(f"the audit reports a {name} weight of {reported!r}, but the disks show {expected!r}")
    return violations


def _bound_errors(summary: MachineSummary, distances: Float64Array, target: Float64Array) -> Float64Array:
    offsets = compute_norms(summary.reference - target, summary.bounds) if summary.running_peers else 0.0
    return accounting.divide_norms(distances + offsets, target, summary.bounds)


def _bound_final_errors(summaries: Sequence[MachineSummary], target: Float64Array) -> Float64Array:
    return np.asarray(np.max([_bound_errors(summary, summary.final_distances, target) for summary in summaries], 0))


def _merge_samples(summaries: Sequence[MachineSummary], target: Float64Array) -> list[_Point]:
    """Return the samples in order. The last one is the final reading of every running peer."""
    parts: dict[int, list[tuple[MachineSummary, SampleSummary]]] = defaultdict(list)
    for summary in summaries:
        for index, sample in summary.samples.items():
            parts[index].append((summary, sample))
    points = []
    for _, pairs in sorted(parts.items()):
        # A machine that ends with no running peer has no reference to measure from.
        errors = [
            _bound_errors(summary, sample.distances, target) for summary, sample in pairs if summary.running_peers
        ]
        point = _Point(
            max(sample.time_s for _, sample in pairs),
            np.max([np.zeros(len(summaries[0].bounds)), *errors], axis=0),
            _sum_counters(sample.counters for _, sample in pairs),
            _sum_counters(sample.bytes_sent_by_peer for _, sample in pairs),
        )
        points.append(point)
    end_time_s = max(summary.end_time_s for summary in summaries)
    final_peers = Counter({peer: 0 for summary in summaries for peer in summary.running_peers})
    return [*points, _Point(end_time_s, _bound_final_errors(summaries, target), Counter(), final_peers)]


def _truncate_at_convergence(
    points: list[_Point], peers: set[int], quiet_time_s: float, target_error: float
) -> list[_Point]:
    """Return the points until each of `peers` was read after the last error above `target_error`, or none."""
    failures = (
        i for i, point in enumerate(points) if point.time_s < quiet_time_s or not point.errors.max() <= target_error
    )
    for index in range(max(failures, default=-1) + 1, len(points)):
        if not (peers := peers - points[index].bytes_sent_by_peer.keys()):
            return points[: index + 1]
    return []


def _compute_convergence_figures(points: list[_Point], scenario: Scenario, peer_count: int) -> dict[str, float]:
    """Return the costs from `load.start_s` to the last of `points`. Means are per peer."""
    if not (points and peer_count):
        return {}
    start_s, round_period_s = scenario.load.start_s, scenario.settings.round_period_s
    counters = _sum_counters(point.counters for point in points)
    byte_counts = _sum_counters(point.bytes_sent_by_peer for point in points).values()
    median_byte_count = statistics.median(byte_counts)
    failure_times_s = [point.time_s for point in points if point.errors.max() > scenario.checks.target_error]
    return {
        "rounds": (points[-1].time_s - start_s) / round_period_s,
        # The most by which `rounds` can overstate the time of convergence.
        "detection_rounds": (points[-1].time_s - max([start_s, *failure_times_s])) / round_period_s,
        **{f"mean_{name}": counters[name] / peer_count for name in BYTE_COUNTERS},
        "bytes_per_parameter": counters["bytes_sent"] / peer_count / scenario.load.parameter_count,
        "median_bytes_sent": median_byte_count,
        "max_bytes_sent": max(byte_counts),
        "busiest_over_median": max(byte_counts) / (median_byte_count or math.nan),
        "cpu_s_per_peer": counters["cpu_ms"] / 1e3 / peer_count,
        "busy_cores": counters["cpu_ms"] / 1e3 / (points[-1].time_s - start_s or math.nan),
    }


def _merge_measurements(summaries: Sequence[MachineSummary]) -> limits.Measurements:
    """Return the largest value of any machine. Machines measure at the same times."""
    maxima: limits.Measurements = {}
    for summary in summaries:
        for measurement in summary.measurements:
            for name, value in measurement.series.items():
                maxima[measurement.time_s, name] = max(value, maxima.get((measurement.time_s, name), value))
    return maxima


def _build_timeline(
    summaries: Sequence[MachineSummary],
    points: Sequence[_Point],
    maxima: limits.Measurements,
    check_result: CheckResult,
) -> Timeline:
    timeline, total_bytes_sent = Timeline(), 0
    for point in points:
        total_bytes_sent += point.counters["bytes_sent"]
        timeline.add_sample(
            point.time_s,
            error=point.errors[0],
            tensor_error=point.errors[1:].max(),
            peer_count=len(point.bytes_sent_by_peer),
            bytes_sent=total_bytes_sent,
        )
    for summary in summaries:
        timeline.events += summary.events
    for (time_s, name), value in maxima.items():
        timeline.add_sample(time_s, **{name: value})
    final_weights = {name: getattr(check_result, name) for name in ("joined_weight", "live_weight", "departed_weight")}
    timeline.add_sample(points[-1].time_s, mass_drift=check_result.mass_drift, **final_weights)
    return timeline
