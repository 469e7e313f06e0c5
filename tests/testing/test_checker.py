"""The checker must fail: each test falsifies one part of a real run's history, as a bug in a peer would."""

import ast
import contextlib
import dataclasses
import gzip
import math
from pathlib import Path
from types import SimpleNamespace

import pytest

from pushsum.core.audit import compute_running_audit
from pushsum.errors import InvalidInputError
from pushsum.testing.oracle import accounting, contents, history
from pushsum.testing.oracle.checker import check_summaries
from pushsum.testing.oracle.disks import decode_report
from pushsum.testing.oracle.summary import MAX_SUMMARY_SIZE_BYTES, read_summary, summarize_history
from pushsum.testing.scenarios.definition import Checks, Scenario
from pushsum.testing.scenarios.runner import run_scenario

SCENARIO = Scenario(
    peer_count=4,
    duration_s=3,
    swarm={"round_period_s": 0.2},
    load={"update_period_s": 0.2, "parameter_count": 100},
    faults=[
        {"action": "kill", "at_s": 1, "peers": [0], "duration_s": 0.5},
        {"action": "destroy", "at_s": 3, "peers": [3]},
    ],
)


@pytest.fixture(scope="module")
def history_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    run_scenario(SCENARIO, directory)
    return directory / "history.jsonl"


@pytest.fixture
def records(history_path):
    return list(history.read_history(history_path))


@pytest.fixture
def find_broken_promises(records, tmp_path):
    def find():
        path = tmp_path / "history.jsonl"
        path.write_text("".join(record.model_dump_json() + "\n" for record in records))
        result, _ = check_summaries([summarize_history(path)])
        assert result.passed == all(result.promises_kept.values())
        return {name for name, is_kept in result.promises_kept.items() if not is_kept}

    return find


def select_records(records, record_type):
    return [record for record in records if isinstance(record, record_type)]


def test_true_history_passes(find_broken_promises):
    assert find_broken_promises() == set()


def get_running_stripe(records):
    return records[-1].group_contents[0].stripes[0]


def test_one_unit_of_extra_weight_on_a_disk_is_caught(records, find_broken_promises):
    records[-1].disks[0].weight_units += 1
    assert find_broken_promises() == {"conservation"}


def test_one_unit_of_extra_weight_in_the_divisor_is_caught(records, find_broken_promises):
    get_running_stripe(records).carried_weight_units += 1
    assert find_broken_promises() == {"conservation"}


def test_tiny_mass_drift_is_caught(records, find_broken_promises):
    get_running_stripe(records).remainder = get_running_stripe(records).remainder + 1e-9
    assert find_broken_promises() == {"conservation"}


@pytest.mark.parametrize("extra_count", [1, -1])
def test_update_that_counts_twice_or_not_at_all_is_caught(records, find_broken_promises, extra_count):
    stripe = get_running_stripe(records)
    stripe.remainder = stripe.remainder + extra_count * select_records(records, history.UpdateSent)[0].delta
    assert "conservation" in find_broken_promises()


def test_wrong_departed_weight_is_caught(records, find_broken_promises):
    """The total is right, but the audit disagrees with the destroyed disk."""
    select_records(records, history.DiskLost)[0].disk.weight_units -= 2**30
    records[-1].disks[0].weight_units += 2**30
    assert find_broken_promises() == {"conservation"}


def test_final_receipt_of_an_update_that_a_destroyed_disk_could_lose_is_caught(records, find_broken_promises):
    disk = select_records(records, history.DiskLost)[0].disk
    # The run may have destroyed the disk before any of its receipts was final.
    saved = next(each for each in select_records(records, history.UpdateAcknowledged) if each.peer == disk.peer)
    final = history.UpdateFinalized(peer=disk.peer, receipt=dataclasses.replace(saved.receipt, is_final=True))
    records.insert(next(index for index, each in enumerate(records) if each is saved) + 1, final)
    disk.non_final_index_ranges = [(final.receipt.update_index, final.receipt.update_index)]
    assert find_broken_promises() == {"saved"}


def test_acknowledged_update_missing_from_the_disk_is_caught(records, find_broken_promises):
    records[-1].disks[0].last_receipt = None
    assert find_broken_promises() == {"saved"}


def test_retry_with_another_receipt_is_caught(records, find_broken_promises):
    last = select_records(records, history.UpdateAcknowledged)[-1]
    receipt = dataclasses.replace(last.receipt, update_index=last.receipt.update_index + 1)
    records.insert(-1, last.model_copy(update={"receipt": receipt}))
    assert find_broken_promises() == {"saved"}


def test_agreement_on_a_wrong_value_is_caught(records, find_broken_promises):
    records[-1].estimates = dict.fromkeys(records[-1].estimates, records[-1].estimates[0] * 1.01)
    assert find_broken_promises() == {"convergence"}


def test_late_divergence_is_caught(records, find_broken_promises):
    sample = select_records(records, history.Sampled)[-1]
    records.insert(-1, sample.model_copy(update={"time_s": 20.0, "estimate": sample.estimate + 1}))
    records[-1].time_s = 21.0
    assert find_broken_promises() == {"convergence"}


def test_saved_stale_update_is_caught(records, find_broken_promises):
    records.insert(-1, history.StaleUpdateProbed(peer=0, was_refused=False))
    assert find_broken_promises() == {"staleness"}


def test_stale_estimate_reported_as_current_is_caught(records, find_broken_promises):
    sample = select_records(records, history.Sampled)[-1]
    sample.is_current, sample.rounds_since_mix = True, 50
    assert find_broken_promises() == {"staleness"}


def test_peer_that_never_catches_up_is_caught(records, find_broken_promises):
    sample = select_records(records, history.Sampled)[-1]
    records[-1:-1] = [sample.model_copy(update={"is_current": False})] * 61
    assert find_broken_promises() == {"progress"}


@pytest.mark.parametrize(
    ("name", "values", "expected_violations"),
    [
        ("memory_bytes", [50, 52, 54, 53, 54, 54], []),
        ("memory_bytes", [50, 52, 54, 56, 58, 60], ["limit: memory_bytes grew from 50 to 60"]),
        ("loss", [5, 2, 2, 2, 2, 2], []),
        ("loss", [5, 2, 547, 2, 2, 2], ["limit: loss reached 547"]),
        ("loss", [5, 2, 2, 2, 2, math.inf], ["limit: loss reached inf"]),
        ("loss", [5, 2, 2], ["limit: loss has a limit, but was not measured in both"]),
    ],
)
def test_exceeded_limit_fails_a_run_that_keeps_every_promise(history_path, name, values, expected_violations):
    summary = summarize_history(history_path)
    limits = {"max_values": {name: 3}} if name == "loss" else {"max_growth": {name: 8}}
    summary.scenario.checks = Checks(**limits)
    summary.measurements = [
        history.Measured(time_s=index * SCENARIO.duration_s / 6, series={name: value})
        for index, value in enumerate(values, 1)
    ]
    result, _ = check_summaries([summary])
    assert all(result.promises_kept.values())
    assert result.passed == (not expected_violations)
    for violation, prefix in zip(result.violations, expected_violations, strict=True):
        assert violation.startswith(prefix)


def test_summary_lists_each_join_once_and_gives_the_same_audit(history_path, records):
    originals = [decode_report(disk.audit_report) for disk in records[-1].disks]
    reports = [decode_report(report) for report in summarize_history(history_path).audit_reports]
    assert sum(len(report.joins) for report in originals) > SCENARIO.peer_count
    assert sum(len(report.joins) for report in reports) == SCENARIO.peer_count
    first, second = dict(enumerate(reports)), dict(enumerate(originals))
    assert compute_running_audit(first, first) == compute_running_audit(second, second)


def test_summary_that_inflates_to_3_gb_is_refused(tmp_path):
    (path := tmp_path / "summary.json.gz").write_bytes(gzip.compress(bytes(10**7)) * 300)
    with pytest.raises(InvalidInputError, match=f"more than the limit of {MAX_SUMMARY_SIZE_BYTES} bytes"):
        read_summary(path)


def test_unwritable_history_path_is_invalid_input(history_path):
    with pytest.raises(InvalidInputError, match="cannot write the history"):
        history.HistoryWriter(history_path / "history.jsonl")


@pytest.mark.parametrize(
    ("module", "expected"), [(accounting, {"base", "results", "testing"}), (contents, {"base", "testing"})]
)
def test_accounting_imports_no_peer_code(module, expected):
    tree = ast.parse(Path(module.__file__).read_text(encoding="utf-8"))
    packages = {
        node.module.split(".")[1] for node in ast.walk(tree) if getattr(node, "module", "").startswith("pushsum")
    }
    assert packages == expected


def test_incomplete_last_line_is_discarded_on_reopening(history_path, records, tmp_path):
    path = tmp_path / "history.jsonl"
    path.write_bytes(history_path.read_bytes()[:-10])
    writer = history.HistoryWriter(path)
    writer.append_records(records[-1])
    writer.close()
    assert path.read_bytes() == history_path.read_bytes()


def test_reading_stops_at_a_record_that_is_being_appended(history_path, records):
    first, second, *_ = history_path.read_bytes().splitlines(keepends=True)
    # A file's iterator returns a line in two parts if the writer completes it between two reads.
    growing_path = SimpleNamespace(open=lambda mode: contextlib.nullcontext([first, second[:20], second[20:]]))
    assert list(history.read_history(growing_path)) == records[:1]
