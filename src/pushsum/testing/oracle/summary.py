"""Reduces one machine's history to a summary, and makes the checks that need no other machine.

A summary keeps each sample only as its distance from a reference, which is the mean of the machine's final estimates.
The checker adds the distance from the reference to the target, so its errors are upper bounds.
On one machine the reference is the target, and they are exact. Without `Scenario.has_exact_target`, the target is the
mean of the final estimates, so that the errors show only agreement.
"""

import dataclasses
import gzip
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Literal, cast

import numpy as np
import pydantic

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.base.private_files import write_public_file
from pushsum.errors import InvalidInputError
from pushsum.testing.oracle import accounting, history, magnification, tracking
from pushsum.testing.oracle.accounting import Balance
from pushsum.testing.oracle.contents import Contents
from pushsum.testing.oracle.disks import decode_report, encode_report
from pushsum.testing.oracle.history import read_history
from pushsum.testing.oracle.models import Model, Vector
from pushsum.testing.oracle.stability import StabilityRecorder, StabilitySummary
from pushsum.testing.scenarios.definition import Scenario, describe_validation_error
from pushsum.testing.workloads import NORMAL_WORKLOAD_NAMES

Promise = Literal[
    "conservation",
    "saved",
    "exactly_once",
    "convergence",
    "staleness",
    "progress",
    "same_model",
    "current",
    "stability",
]
# After decompression.
MAX_SUMMARY_SIZE_BYTES = 256 * 2**20


class SampleSummary(Model):
    # The result of `compute_worst_distances` over the sampled peers.
    distances: Vector
    # The time of the last reply.
    time_s: float
    # Counter growth since the previous sample: the sum, and `bytes_sent` for every sampled peer.
    counters: Counter[str]
    bytes_sent_by_peer: Counter[int]


class MachineSummary(Model):
    scenario: Scenario
    machine_index: int
    machine_count: int
    bounds: Bounds
    stripe_bounds: Bounds
    balance: Balance
    running: Contents
    running_peers: list[int]
    audit_reports: list[bytes]
    reference: Vector
    final_distances: Vector
    samples: dict[int, SampleSummary]
    tracked_rounds: list[tracking.TrackedRound]
    ready_time_s: float
    # The time of the last update or action.
    quiet_time_s: float
    end_time_s: float
    update_count: int
    counters: dict[str, int]
    # The promises that the workload or the machine count gives no way to check.
    unchecked_promises: list[Promise]
    violations: list[tuple[Promise, str]]
    events: list[tuple[float, str]]
    measurements: list[history.Measured]
    stability: StabilitySummary | None = None


def summarize_history(path: Path) -> MachineSummary:
    """Return the summary of a finished history. It reads the file repeatedly, and never holds it in memory."""
    unfinished_error = InvalidInputError(
        f"{path} is the history of an unfinished run; repeat `pushsum run` to resume it"
    )
    if not isinstance(started := next(read_history(path), None), history.RunStarted):
        raise unfinished_error
    final, book, collector = None, accounting.ReceiptBook(started.bounds), magnification.UpdateCollector()
    for record in read_history(path):
        book.add_record(record)
        collector.add_record(record)
        if isinstance(record, history.Inspected) and record.purpose == "final":
            final = record
    if final is None:
        raise unfinished_error
    reference = book.build_balance(final).compute_target(sum(final.group_contents, Contents()), started.stripe_bounds)
    if final.estimates and (started.machine_count > 1 or not started.scenario.has_exact_target):
        reference = np.mean(list(final.estimates.values()), axis=0)
    is_normal = started.scenario.load.workload in NORMAL_WORKLOAD_NAMES
    summarizer = _Summarizer(started, final, reference, collector.create_check(started.bounds) if is_normal else None)
    for record in read_history(path):
        summarizer.add_record(record)
    is_tracking = started.scenario.load.tracking
    return summarizer.build_summary(tracking.summarize_rounds(started, read_history(path)) if is_tracking else [])


def write_summary(path: Path, summary: MachineSummary) -> None:
    try:
        write_public_file(path, gzip.compress(summary.model_dump_json().encode(), compresslevel=6))
    except OSError as error:
        raise InvalidInputError(f"cannot write the summary to {path}: {error.strerror}") from error


def read_summary(path: Path) -> MachineSummary:
    try:
        with gzip.open(path) as file:
            content = file.read(MAX_SUMMARY_SIZE_BYTES + 1)
        if len(content) > MAX_SUMMARY_SIZE_BYTES:
            raise InvalidInputError(f"{path} decompresses to more than the limit of {MAX_SUMMARY_SIZE_BYTES} bytes")
        return MachineSummary.model_validate_json(content)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"cannot read {path} as a summary of `pushsum run`: {error}") from error
    except pydantic.ValidationError as error:
        raise InvalidInputError(f"{path} is not a valid summary: {describe_validation_error(error)}") from error


def _remove_repeated_joins(disks: list[history.Disk]) -> list[bytes]:
    """Keep each join record only in the first report that lists it, which halves a summary. The audit unites them."""
    known_joins: dict[str, int] = {}
    reports = []
    for report in (decode_report(disk.audit_report) for disk in disks):
        joins = {peer_id: weight for peer_id, weight in report.joins.items() if known_joins.get(peer_id) != weight}
        known_joins |= joins
        reports.append(encode_report(dataclasses.replace(report, joins=joins)))
    return reports


class _Summarizer:
    def __init__(
        self,
        started: history.RunStarted,
        final: history.Inspected,
        reference: Float64Array,
        check: magnification.MagnificationCheck | None,
    ) -> None:
        self._started, self._final, self._magnification_check = started, final, check
        self._scenario, self._bounds = started.scenario, started.bounds
        self._book = accounting.ReceiptBook(self._bounds)
        self._stability = StabilityRecorder(started, self._book)
        self._reference = reference
        self._samples: dict[int, SampleSummary] = {}
        self._counters: Counter[str] = Counter()
        self._ready_time_s = 0.0
        # Consecutive samples in which a peer had a partner but was not current.
        self._stalled_sample_counts: dict[int, int] = defaultdict(int)
        self._quiet_time_s = self._scenario.duration_s
        self._violations: list[tuple[Promise, str]] = []
        self._events: list[tuple[float, str]] = []
        self._measurements: list[history.Measured] = []

    def add_record(self, record: history.Record) -> None:
        self._stability.add_record(record)
        self._book.add_record(record)
        match record:
            case history.ClockStarted():
                self._ready_time_s = record.ready_time_s
            case history.UpdateAcknowledged():
                self._quiet_time_s = max(self._quiet_time_s, record.time_s)
            case history.Sampled():
                self._add_sample(record)
            case history.Measured():
                self._add_measurement(record)
            case history.ActionPerformed():
                self._add_action(record)
            case history.Inspected() if record.purpose != "final":
                self._check_inspection(record)
            case history.PeerFailed():
                self._add_violation("progress", record, record.description)
            case history.StaleUpdateProbed():
                self._counters["stale_updates_refused"] += record.was_refused
                if not record.was_refused:
                    self._violations.append(("staleness", f"peer {record.peer} saved an update with a stale base"))

    def build_summary(self, tracked_rounds: list[tracking.TrackedRound]) -> MachineSummary:
        final = self._final
        balance = self._book.build_balance(final)
        self._counters["rollbacks"] = sum(disk.rollback_count for disk in final.disks)
        is_checked: dict[Promise, bool] = {
            "same_model": self._magnification_check is not None,
            "current": self._started.machine_count == 1,
        }
        return MachineSummary(
            **{name: getattr(self._started, name) for name in ("scenario", "machine_index", "machine_count")},
            bounds=self._bounds,
            stripe_bounds=self._started.stripe_bounds,
            balance=balance,
            running=sum(final.group_contents, Contents()),
            running_peers=final.running_peers,
            audit_reports=_remove_repeated_joins(final.disks) if self._scenario.checks.audit else [],
            reference=self._reference,
            final_distances=accounting.compute_worst_distances(final.estimates.values(), self._reference, self._bounds),
            samples=self._samples,
            tracked_rounds=tracked_rounds,
            ready_time_s=self._ready_time_s,
            quiet_time_s=self._quiet_time_s,
            end_time_s=final.time_s,
            update_count=self._book.update_count,
            counters=self._counters,
            unchecked_promises=[name for name in is_checked if not is_checked[name]],
            violations=[*self._violations, *(("saved", text) for text in self._book.violations)],
            events=self._events,
            measurements=self._measurements,
            stability=self._stability.summary,
        )

    def _add_sample(self, record: history.Sampled) -> None:
        distances = accounting.compute_worst_distances(
            [record.estimate], self._get_reference(record.time_s), self._bounds
        )
        sample = self._samples.setdefault(
            int(record.time_s // self._scenario.sample_period_s),
            SampleSummary(distances=distances, time_s=record.time_s, counters=Counter(), bytes_sent_by_peer=Counter()),
        )
        sample.distances = np.maximum(sample.distances, distances)
        sample.time_s = max(sample.time_s, record.time_s)
        counters = record.counters if record.time_s >= self._scenario.load.start_s else {}
        self._counters.update(counters)
        sample.counters.update(counters)
        sample.bytes_sent_by_peer[record.peer] += counters.get("bytes_sent", 0)
        self._check_progress(record)
        if record.is_current:
            self._check_current_estimate(record)

    def _get_reference(self, time_s: float) -> Float64Array:
        # While updates arrive, only a history with every receipt knows the target of the moment.
        if self._started.machine_count == 1 and self._scenario.has_exact_target and time_s < self._scenario.duration_s:
            return self._book.contributed.compute_average()
        return self._reference

    def _add_violation(self, promise: Promise, record: history.Sampled | history.PeerFailed, text: str) -> None:
        self._violations.append((promise, f"at {record.time_s:.1f} s, peer {record.peer} {text}"))

    def _check_current_estimate(self, record: history.Sampled) -> None:
        settings, prefix = self._scenario.settings, "reported a current estimate after"
        if record.rounds_since_mix > settings.staleness_limit_rounds + 1:
            self._add_violation("staleness", record, f"{prefix} {record.rounds_since_mix:.0f} rounds without mixing")
        isolated_rounds = record.isolated_s / settings.round_period_s
        # One more round, for the messages that were in flight when the isolation began.
        if self._started.machine_count == 1 and isolated_rounds > settings.staleness_limit_rounds + 2:
            self._add_violation("current", record, f"{prefix} {isolated_rounds:.0f} rounds with no reachable peer")
        if self._magnification_check and (text := self._magnification_check.describe_violation(record.estimate)):
            self._add_violation("same_model", record, text)

    def _check_progress(self, record: history.Sampled) -> None:
        is_stalled = record.has_partner and not record.is_current
        count = self._stalled_sample_counts[record.peer] = (self._stalled_sample_counts[record.peer] + 1) * is_stalled
        checks = self._scenario.checks
        if count == int(checks.convergence_rounds / checks.sample_period_rounds) + 1:
            text = f"had been out of date for {checks.convergence_rounds} rounds with a partner in reach"
            self._add_violation("progress", record, text)

    def _add_measurement(self, record: history.Measured) -> None:
        self._measurements.append(record)
        if record.series.get("is_unbalanced"):
            text = "; ".join([f"at {record.time_s:.1f} s, the audit did not balance", *record.audit_mismatches])
            self._violations.append(("conservation", text))

    def _add_action(self, record: history.ActionPerformed) -> None:
        self._quiet_time_s = max(self._quiet_time_s, record.time_s)
        self._counters["handovers_timed_out"] += record.timed_out
        peers = ", ".join(map(str, list(record.states)[:10])) + (", ..." if len(record.states) > 10 else "")
        self._events.append((record.time_s, f"{record.action} {peers}{' (timed out)' * record.timed_out}".strip()))
        for peer in record.states:
            self._stalled_sample_counts[peer] = 0

    def _check_inspection(self, record: history.Inspected) -> None:
        prefix = f"at {record.time_s:.1f} s"
        balance = self._book.build_balance(record)
        result = accounting.reconcile_balance(balance, self._scenario, self._bounds)
        self._violations += [(cast(Promise, promise), f"{prefix}, {text}") for promise, text in result.violations]
        self._measurements.append(history.Measured(time_s=record.time_s, series={"mass_drift": result.mass_drift}))
        if record.purpose != "expect_convergence":
            return
        for group, contents in zip(record.groups, record.group_contents, strict=True):
            estimates = [record.estimates[peer] for peer in group if peer in record.estimates]
            target = balance.compute_target(contents, self._started.stripe_bounds)
            if estimates and not self._scenario.has_exact_target:
                target = np.mean(estimates, axis=0)
            error = accounting.compute_worst_error(estimates, target, self._bounds)
            label = f"the group of {len(group)} peers with peer {group[0]} was within {error:.3g} of its own average"
            self._events.append((record.time_s, f"check: {label}"))
            if not error <= self._scenario.checks.target_error:
                self._violations.append(("convergence", f"{prefix}, {label}, which is above target_error"))
