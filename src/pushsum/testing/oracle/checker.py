"""Holds the summaries of all machines against the five promises."""

import functools
import operator
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import get_args

import numpy as np

from pushsum.arrays import Float64Array
from pushsum.errors import InvalidInputError
from pushsum.protocol.audit import compute_audit
from pushsum.testing.oracle import accounting, limits
from pushsum.testing.oracle.accounting import UNITS_PER_WEIGHT, Reconciliation
from pushsum.testing.oracle.ledger_reports import decode_report
from pushsum.testing.oracle.projection import compute_norms
from pushsum.testing.oracle.summary import MachineSummary, Promise
from pushsum.testing.reports.timeline import Timeline

MAX_LISTED_VIOLATION_COUNT = 50


@dataclass(frozen=True, slots=True)
class Verdict:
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
    trends: dict[str, limits.Trend]
    violation_count: int
    violations: list[str]
    counters: dict[str, int]


@dataclass(slots=True)
class _Point:
    """One sample of the whole swarm."""

    time_s: float
    # For the whole model, then for each tensor.
    errors: Float64Array
    peer_count: int
    total_bytes_sent: int


def check_summaries(summaries: Sequence[MachineSummary]) -> tuple[Verdict, Timeline]:
    """Return the verdict on one run, and its timeline for a report."""
    _check_completeness(summaries)
    scenario, bounds = summaries[0].scenario, summaries[0].bounds
    balance = functools.reduce(operator.add, (summary.balance for summary in summaries))
    result = accounting.reconcile_balance(balance, bounds)
    running = functools.reduce(operator.add, (summary.running for summary in summaries))
    target = accounting.compute_average(running.compute_total())
    points = _merge_samples(summaries, target)
    quiet_time_s = max(summary.quiet_time_s for summary in summaries)
    converged = _find_convergence(points, quiet_time_s, scenario.checks.target_error)
    round_period_s = scenario.settings.round_period_s
    rounds = None if converged is None else round((converged.time_s - quiet_time_s) / round_period_s, 1)

    violations: list[tuple[str, str]] = [violation for summary in summaries for violation in summary.violations]
    for text in [*result.list_violations(), *(_check_audit(summaries, result) if scenario.checks.audit else [])]:
        violations.append(("conservation", text))
    if rounds is None or rounds > scenario.checks.convergence_rounds:
        outcome = f"it ended at {points[-1].errors.max():.3g}" if rounds is None else f"it took {rounds:g}"
        goal = f"{scenario.checks.target_error:g} in {scenario.checks.convergence_rounds} rounds"
        violations.append(("convergence", f"the worst tensor's error did not settle within {goal}: {outcome}"))
    maxima = _merge_measurements(summaries)
    trends = limits.compute_trends(maxima, scenario.duration_s)
    violations += [("limit", text) for text in limits.list_violations(trends, scenario.checks)]

    peer_count = points[-1].peer_count
    bytes_sent = [count for summary in summaries for count in summary.bytes_sent_by_peer]
    median_bytes_sent = statistics.median(bytes_sent or [0])
    verdict = Verdict(
        name=scenario.name,
        passed=not violations,
        peer_count=peer_count,
        machine_count=len(summaries),
        parameter_count=scenario.load.parameter_count,
        round_period_s=round_period_s,
        round_count=round(points[-1].time_s / round_period_s),
        update_count=sum(summary.update_count for summary in summaries),
        rounds_to_converge=rounds,
        bytes_per_peer_to_converge=converged.total_bytes_sent // max(peer_count, 1) if converged else None,
        busiest_over_median_bytes=max(bytes_sent) / median_bytes_sent if median_bytes_sent else None,
        error=float(points[-1].errors[0]),
        tensor_error=float(points[-1].errors[1:].max()),
        error_against_receipts=float(
            _bound_final_errors(summaries, accounting.compute_average(balance.contributed))[0]
        ),
        joined_weight=balance.contributed.weight_units / UNITS_PER_WEIGHT,
        live_weight=result.live.weight_units / UNITS_PER_WEIGHT,
        departed_weight=result.departed.weight_units / UNITS_PER_WEIGHT,
        weight_error=abs(result.excess_weight_units) / UNITS_PER_WEIGHT,
        mass_drift=result.mass_drift,
        promises_kept={name: all(name != broken for broken, _ in violations) for name in get_args(Promise)},
        trends=trends,
        violation_count=len(violations),
        violations=[f"{promise}: {text}" for promise, text in violations[:MAX_LISTED_VIOLATION_COUNT]],
        counters=dict(sorted(sum((Counter(summary.counters) for summary in summaries), Counter()).items())),
    )
    return verdict, _build_timeline(summaries, points, maxima, verdict)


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
    """Compare the product's audit, which sees only the survivors' ledgers, with the checker's totals."""
    audit = compute_audit([decode_report(report) for summary in summaries for report in summary.ledger_reports])
    violations = [f"the audit reports that {text}" for text in audit.mismatches]
    for name, reported, amount in (
        ("live", audit.live_weight, result.live),
        ("departed", audit.departed_weight, result.departed),
        ("joined", audit.joined_weight, result.live + result.departed),
    ):
        if reported != (expected := amount.weight_units / UNITS_PER_WEIGHT):
            violations.append(f"the audit reports a {name} weight of {reported!r}, but the disks show {expected!r}")
    return violations


def _bound_errors(summary: MachineSummary, distances: Float64Array, target: Float64Array) -> Float64Array:
    offsets = compute_norms(summary.reference - target, summary.bounds) if summary.running_peer_count else 0.0
    return accounting.divide_norms(distances + offsets, target, summary.bounds)


def _bound_final_errors(summaries: Sequence[MachineSummary], target: Float64Array) -> Float64Array:
    return np.asarray(np.max([_bound_errors(summary, summary.final_distances, target) for summary in summaries], 0))


def _merge_samples(summaries: Sequence[MachineSummary], target: Float64Array) -> list[_Point]:
    """Return the samples in order. The last one is the final reading of every running peer."""
    errors: dict[int, list[Float64Array]] = defaultdict(list)
    peer_counts: Counter[int] = Counter()
    bytes_sent: Counter[int] = Counter()
    for summary in summaries:
        for index, sample in summary.samples.items():
            # A machine that ends with no running peer has no reference to measure from.
            if summary.running_peer_count:
                errors[index].append(_bound_errors(summary, sample.distances, target))
            peer_counts[index] += sample.peer_count
            bytes_sent[index] += sample.bytes_sent
    points, total_bytes_sent = [], 0
    for index in sorted(peer_counts):
        total_bytes_sent += bytes_sent[index]
        if errors[index]:
            time_s = index * summaries[0].scenario.sample_period_s
            points.append(_Point(time_s, np.max(errors[index], axis=0), peer_counts[index], total_bytes_sent))
    end_time_s = max(summary.end_time_s for summary in summaries)
    peer_count = sum(summary.running_peer_count for summary in summaries)
    return [*points, _Point(end_time_s, _bound_final_errors(summaries, target), peer_count, total_bytes_sent)]


def _find_convergence(points: Sequence[_Point], quiet_time_s: float, target_error: float) -> _Point | None:
    """Return the first point from which every tensor of every sampled peer stays within `target_error`."""
    converged = None
    for point in reversed(points):
        if point.time_s < quiet_time_s or not point.errors.max() <= target_error:
            break
        converged = point
    return converged


def _merge_measurements(summaries: Sequence[MachineSummary]) -> limits.Measurements:
    """Return the largest value of any machine. Machines measure at the same times."""
    maxima: limits.Measurements = {}
    for summary in summaries:
        for measurement in summary.measurements:
            for name, value in measurement.series.items():
                maxima[measurement.time_s, name] = max(value, maxima.get((measurement.time_s, name), value))
    return maxima


def _build_timeline(
    summaries: Sequence[MachineSummary], points: Sequence[_Point], maxima: limits.Measurements, verdict: Verdict
) -> Timeline:
    timeline = Timeline()
    for point in points:
        timeline.add_sample(
            point.time_s,
            error=point.errors[0],
            tensor_error=point.errors[1:].max(),
            peer_count=point.peer_count,
            bytes_sent=point.total_bytes_sent,
        )
    for summary in summaries:
        timeline.events += summary.events
    for (time_s, name), value in maxima.items():
        timeline.add_sample(time_s, **{name: value})
    final_weights = {name: getattr(verdict, name) for name in ("joined_weight", "live_weight", "departed_weight")}
    timeline.add_sample(points[-1].time_s, mass_drift=verdict.mass_drift, **final_weights)
    return timeline
