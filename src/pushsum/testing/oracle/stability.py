"""The Stability promise: a swarm that has settled keeps its average, whichever peers stop.

Each machine records distances from its own reference, because only the checker knows the average of all receipts.
On one machine the two are equal. On several, a violation is reported only if it exceeds their difference.
"""

import math
from collections.abc import Sequence

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.accounting import UNITS_PER_WEIGHT, Amount
from pushsum.testing.oracle.models import Model, Vector
from pushsum.testing.oracle.projection import compute_norms
from pushsum.testing.scenarios.definition import Scenario
from pushsum.testing.scenarios.schedule import build_schedule

# Each changes the average, and so ends the check.
_RESETTING_ACTIONS = frozenset({"join", "empty_disk", "publish"})
_READING_ACTIONS = frozenset({"inspect", "expect_convergence"})


class StabilitySummary(Model):
    """One machine's part. Every distance and norm is a result of `compute_norms`."""

    # The machine's joins and receipts when the swarm must be settled, and its peers' largest distance then.
    contributed: Amount
    reference: Vector
    settled_distances: Vector
    # Whether each of its peers was then current, and it had sent no update for `stable_rounds`.
    is_quiet: bool
    # By sample index: the largest distance of a current estimate, and the summed norms of the updates sent.
    # That of an update is multiplied by its peer's weight, and that of a training step is not.
    distances: dict[int, Vector]
    update_norms: dict[int, Vector]


class StabilityRecorder:
    """Reduces one machine's history to `summary`, which stays None if the scenario has no time to check from."""

    def __init__(self, started: history.RunStarted, book: accounting.ReceiptBook) -> None:
        self.summary: StabilitySummary | None = None
        self._started, self._book = started, book
        events = build_schedule(started.scenario)
        first_fault_s = min((each.time_s for each in events if each.action not in _READING_ACTIONS), default=math.inf)
        self._start_s = started.scenario.checks.settled_at_s or first_fault_s
        reset_times_s = (each.time_s for each in events if each.action in _RESETTING_ACTIONS)
        self._end_s = min((time_s for time_s in reset_times_s if time_s >= self._start_s), default=math.inf)
        self._time_s, self._update_time_s = 0.0, -math.inf
        # For each peer with a disk, its last sample, or None if it has none since its last action.
        self._last_samples: dict[int, history.Sampled | None] = {}

    def add_record(self, record: history.Record) -> None:
        """Call it before `record` is added to the receipt book."""
        bounds, self._time_s = self._started.bounds, max(self._time_s, getattr(record, "time_s", 0.0))
        if self._time_s < self._start_s:
            self._add_earlier_record(record)
            return
        summary = self.summary = self.summary or self._create_summary()
        index = int(self._time_s // self._started.scenario.sample_period_s)
        if isinstance(record, history.UpdateSent):
            norms = compute_norms(record.delta, bounds) * (1.0 if record.is_step else self._book.weights[record.peer])
            summary.update_norms[index] = summary.update_norms.get(index, 0.0) + norms
        elif isinstance(record, history.Sampled) and record.is_current and self._time_s < self._end_s:
            distances = compute_norms(record.estimate - summary.reference, bounds)
            summary.distances[index] = np.maximum(summary.distances.get(index, 0.0), distances)

    def _add_earlier_record(self, record: history.Record) -> None:
        match record:
            case history.Joined():
                self._last_samples[record.peer] = None
            case history.Sampled():
                self._last_samples[record.peer] = record
            case history.UpdateSent() | history.UpdateAcknowledged():
                self._update_time_s = self._time_s
            case history.ActionPerformed():
                for peer, state in record.states.items():
                    self._last_samples[peer] = None
                    if state in ("left", "destroyed"):
                        del self._last_samples[peer]

    def _create_summary(self) -> StabilitySummary:
        scenario, contributed = self._started.scenario, self._book.contributed
        estimates = [each.estimate for each in self._last_samples.values() if each and each.is_current]
        reference = contributed.compute_average()
        if self._started.machine_count > 1 and estimates:
            reference = np.mean(estimates, axis=0)
        quiet_rounds = (self._start_s - self._update_time_s) / scenario.settings.round_period_s
        return StabilitySummary(
            contributed=contributed,
            reference=reference,
            settled_distances=accounting.compute_worst_distances(estimates, reference, self._started.bounds),
            is_quiet=len(estimates) == len(self._last_samples) and quiet_rounds >= scenario.checks.stable_rounds,
            distances={},
            update_norms={},
        )


def list_violations(parts: Sequence[StabilitySummary | None], scenario: Scenario, bounds: Bounds) -> list[str] | None:
    """Return the violations of all machines' `parts`, or None if the swarm was not settled and did not have to be."""
    checks, summaries = scenario.checks, [each for each in parts if each and each.is_quiet]
    total = sum((each.contributed for each in summaries), accounting.create_zero_amount(bounds))
    average = total.compute_average()

    def compute_error(distances: Float64Array) -> float:
        return float(accounting.divide_norms(distances, average, bounds).max())

    offsets = [(each, compute_norms(each.reference - average, bounds)) for each in summaries]
    is_settled = all(compute_error(each.settled_distances + offset) <= checks.target_error for each, offset in offsets)
    if len(summaries) < len(parts) or not is_settled:
        text = "the swarm was not settled at checks.settled_at_s"
        return None if checks.settled_at_s is None else [f"{text} = {checks.settled_at_s:g}"]
    violations, allowed = [], np.zeros(len(bounds))
    divisor = 1.0 if scenario.is_training else total.weight_units / UNITS_PER_WEIGHT
    # An update counts from the sample before its own, since the machines' clocks differ.
    for index in sorted({i for each in summaries for i in (*each.distances, *(j - 1 for j in each.update_norms))}):
        allowed += sum(each.update_norms.get(index + 1, 0.0) for each in summaries) / divisor
        excesses = [each.distances[index] - offset - allowed for each, offset in offsets if index in each.distances]
        if excesses and not (error := compute_error(np.max(excesses, axis=0))) <= checks.target_error:
            text = f"a current estimate was {error:.3g} further from the settled average than later updates explain"
            violations.append(f"at {index * scenario.sample_period_s:.1f} s, {text}")
    return violations
