"""Reduces one machine's history to a summary, and makes the checks that need no other machine.

A summary keeps each sample only as its distance from a reference, which is the average that the machine's running
peers finally hold. The checker adds the distance from the reference to the target, so its errors are upper bounds.
On one machine the reference is the target, and they are exact.
"""

import gzip
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Literal

import numpy as np
import pydantic

from pushsum.arrays import Bounds, Float64Array
from pushsum.errors import InvalidInputError
from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.accounting import Balance, DiskTotals
from pushsum.testing.oracle.history import Model, Vector, read_history
from pushsum.testing.oracle.ledger_reports import remove_repeated_joins
from pushsum.testing.scenarios.definition import Scenario, describe_validation_error

Promise = Literal["conservation", "saved", "convergence", "staleness", "progress"]


class SampleSummary(Model):
    # The result of `compute_worst_distances` over the sampled peers.
    distances: Vector
    peer_count: int = 0
    bytes_sent: int = 0


class MachineSummary(Model):
    scenario: Scenario
    machine_index: int
    machine_count: int
    bounds: Bounds
    balance: Balance
    running: DiskTotals
    running_peer_count: int
    ledger_reports: list[bytes]
    reference: Vector
    final_distances: Vector
    samples: dict[int, SampleSummary]
    # The time of the last update or action.
    quiet_time_s: float
    end_time_s: float
    update_count: int
    counters: dict[str, int]
    bytes_sent_by_peer: list[int]
    violations: list[tuple[Promise, str]]
    events: list[tuple[float, str]]
    measurements: list[history.Measured]


def summarize_history(path: Path) -> MachineSummary:
    """Return the summary of a finished history. It reads the file twice, and keeps no estimate in memory."""
    started, final = None, None
    for record in read_history(path):
        if isinstance(record, history.RunStarted):
            started = record
        elif isinstance(record, history.Inspected) and record.purpose == "final":
            final = record
    if started is None or final is None:
        raise InvalidInputError(f"{path} is the history of an unfinished run; repeat `pushsum run` to resume it")
    summarizer = _Summarizer(started, final)
    for record in read_history(path):
        summarizer.add_record(record)
    return summarizer.build_summary()


def write_summary(path: Path, summary: MachineSummary) -> None:
    try:
        path.write_bytes(gzip.compress(summary.model_dump_json().encode(), compresslevel=6))
    except OSError as error:
        raise InvalidInputError(f"cannot write the summary to {path}: {error.strerror}") from error


def read_summary(path: Path) -> MachineSummary:
    try:
        return MachineSummary.model_validate_json(gzip.decompress(path.read_bytes()))
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"cannot read {path} as a summary of `pushsum run`: {error}") from error
    except pydantic.ValidationError as error:
        raise InvalidInputError(f"{path} is not a valid summary: {describe_validation_error(error)}") from error


class _Summarizer:
    def __init__(self, started: history.RunStarted, final: history.Inspected) -> None:
        self._started, self._final = started, final
        self._scenario, self._bounds = started.scenario, started.bounds
        self._book = accounting.ReceiptBook(self._bounds)
        self._running = self._sum_group(final, final.running_peers)
        self._reference = accounting.compute_average(self._running.compute_total())
        self._samples: dict[int, SampleSummary] = {}
        self._counters: Counter[str] = Counter()
        self._bytes_sent: Counter[int] = Counter()
        # Consecutive samples in which a peer had a partner but was not current.
        self._stalled_sample_counts: dict[int, int] = defaultdict(int)
        self._quiet_time_s = self._scenario.duration_s
        self._has_copies = False
        self._violations: list[tuple[Promise, str]] = []
        self._events: list[tuple[float, str]] = []
        self._measurements: list[history.Measured] = []

    def add_record(self, record: history.Record) -> None:
        match record:
            case history.Joined():
                self._book.add_join(record)
            case history.UpdateSent():
                self._book.add_update(record)
            case history.UpdateAcknowledged():
                self._book.add_receipt(record.peer, record.receipt)
                self._quiet_time_s = max(self._quiet_time_s, record.time_s)
            case history.DiskLost():
                self._book.add_lost_disk(record.disk)
            case history.DiskCopied():
                self._book.add_copy(record)
                self._has_copies = True
            case history.Sampled():
                self._add_sample(record)
            case history.Measured():
                self._add_measurement(record)
            case history.ActionPerformed():
                self._add_action(record)
            case history.Inspected() if record.purpose != "final":
                self._check_inspection(record)
            case history.PeerFailed():
                text = f"at {record.time_s:.1f} s, peer {record.peer} {record.description}"
                self._violations.append(("progress", text))
            case history.StaleUpdateProbed():
                self._counters["stale_updates_refused"] += record.was_refused
                if not record.was_refused:
                    self._violations.append(("staleness", f"peer {record.peer} saved an update with a stale base"))

    def build_summary(self) -> MachineSummary:
        final = self._final
        balance = self._book.build_balance(final.disks)
        self._counters["rollbacks"] = sum(disk.rollback_count for disk in final.disks)
        return MachineSummary(
            **{name: getattr(self._started, name) for name in ("scenario", "machine_index", "machine_count", "bounds")},
            balance=balance,
            running=self._running,
            running_peer_count=len(final.running_peers),
            ledger_reports=remove_repeated_joins(
                disk.ledger_report for disk in final.disks if self._scenario.checks.audit
            ),
            reference=self._reference,
            final_distances=accounting.compute_worst_distances(final.estimates.values(), self._reference, self._bounds),
            samples=self._samples,
            quiet_time_s=self._quiet_time_s,
            end_time_s=final.time_s,
            update_count=self._book.update_count,
            counters=self._counters,
            bytes_sent_by_peer=list(self._bytes_sent.values()),
            violations=[*self._violations, *(("saved", text) for text in self._book.violations)],
            events=self._events,
            measurements=self._measurements,
        )

    def _sum_group(self, inspection: history.Inspected, group: list[int]) -> DiskTotals:
        members = set(group)
        return accounting.sum_disks([disk for disk in inspection.disks if disk.peer in members], self._bounds)

    def _add_sample(self, record: history.Sampled) -> None:
        time_s = record.sample_index * self._scenario.sample_period_s
        sample = self._samples.setdefault(record.sample_index, SampleSummary(distances=np.zeros(len(self._bounds))))
        distances = accounting.compute_worst_distances([record.estimate], self._get_reference(time_s), self._bounds)
        sample.distances = np.maximum(sample.distances, distances)
        sample.peer_count += 1
        if time_s > self._scenario.load.start_s:
            self._counters.update(record.counters)
            self._bytes_sent[record.peer] += record.counters.get("bytes_sent", 0)
            sample.bytes_sent += record.counters.get("bytes_sent", 0)
        self._check_liveness(record, time_s)

    def _get_reference(self, time_s: float) -> Float64Array:
        # While updates arrive, only a history with every receipt knows the target of the moment.
        if self._started.machine_count == 1 and time_s < self._scenario.duration_s:
            return accounting.compute_average(self._book.contributed - self._book.lost.holdings)
        return self._reference

    def _check_liveness(self, record: history.Sampled, time_s: float) -> None:
        limit_rounds = self._scenario.settings.staleness_limit_rounds
        prefix = f"at {time_s:.1f} s, peer {record.peer}"
        if record.is_current and record.rounds_since_mix > limit_rounds + 1:
            text = f"{prefix} reported a current estimate after {record.rounds_since_mix:.0f} rounds without mixing"
            self._violations.append(("staleness", text))
        is_stalled = record.has_partner and not record.is_current
        count = self._stalled_sample_counts[record.peer] = (self._stalled_sample_counts[record.peer] + 1) * is_stalled
        checks = self._scenario.checks
        if count == int(checks.convergence_rounds / checks.sample_period_rounds) + 1:
            text = f"{prefix} had been out of date for {checks.convergence_rounds} rounds with a partner in reach"
            self._violations.append(("progress", text))

    def _add_measurement(self, record: history.Measured) -> None:
        self._measurements.append(record)
        # An old copy unbalances the ledger until it is detected.
        if record.series.get("audit_mismatch_count") and not self._has_copies:
            self._violations.append(("conservation", f"at {record.time_s:.1f} s, the audit did not balance"))

    def _add_action(self, record: history.ActionPerformed) -> None:
        self._quiet_time_s = max(self._quiet_time_s, record.time_s)
        self._counters["handovers_timed_out"] += record.timed_out
        peers = ", ".join(map(str, list(record.states)[:10])) + (", ..." if len(record.states) > 10 else "")
        self._events.append((record.time_s, f"{record.action} {peers}{' (timed out)' * record.timed_out}".strip()))
        for peer in record.states:
            self._stalled_sample_counts[peer] = 0

    def _check_inspection(self, record: history.Inspected) -> None:
        prefix = f"at {record.time_s:.1f} s"
        balance = self._book.build_balance(record.disks)
        if not self._book.has_undetected_copy():
            result = accounting.reconcile_balance(balance, self._bounds)
            self._violations += [("conservation", f"{prefix}, {text}") for text in result.list_violations()]
            self._measurements.append(history.Measured(time_s=record.time_s, series={"mass_drift": result.mass_drift}))
        for group in record.groups if record.purpose == "expect_convergence" else ():
            target = accounting.compute_average(self._sum_group(record, group).compute_total())
            estimates = [record.estimates[peer] for peer in group if peer in record.estimates]
            distances = accounting.compute_worst_distances(estimates, target, self._bounds)
            error = float(accounting.divide_norms(distances, target, self._bounds).max())
            label = f"the group of {len(group)} peers with peer {group[0]} was within {error:.3g} of its own average"
            self._events.append((record.time_s, f"check: {label}"))
            if not error <= self._scenario.checks.target_error:
                self._violations.append(("convergence", f"{prefix}, {label}, which is above target_error"))
