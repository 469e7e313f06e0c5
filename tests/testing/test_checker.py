"""The checker must fail: each test falsifies one part of a real run's history, as a bug in a peer would."""

import ast
import dataclasses
import gzip
import math
from pathlib import Path

import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.ledger.audit import compute_audit
from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.checker import check_summaries
from pushsum.testing.oracle.disks import DiskReader, decode_report
from pushsum.testing.oracle.history import Amount
from pushsum.testing.oracle.projection import Projection
from pushsum.testing.oracle.summary import MAX_SUMMARY_SIZE_BYTES, read_summary, summarize_history
from pushsum.testing.scenarios.definition import Checks, Scenario
from pushsum.testing.scenarios.runner import run_scenario
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import MaskedUpload, UploadOutcome
from tests.protocol.support import create_swarm, find_non_owner, submit_update
from tests.protocol.test_masked_uploads import create_masked_swarm, update_until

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


def test_one_unit_of_extra_weight_is_caught(records, find_broken_promises):
    records[-1].disks[0].holdings.weight_units += 1
    assert find_broken_promises() == {"conservation"}


def test_tiny_mass_drift_is_caught(records, find_broken_promises):
    holdings = records[-1].disks[0].holdings
    holdings.mass = holdings.mass + 1e-9
    assert find_broken_promises() == {"conservation"}


def test_update_applied_twice_is_caught(records, find_broken_promises):
    holdings = records[-1].disks[0].holdings
    holdings.mass = holdings.mass + select_records(records, history.UpdateSent)[0].delta
    assert "conservation" in find_broken_promises()


def test_wrong_departed_weight_is_caught(records, find_broken_promises):
    """The total is right, but the survivors' ledgers disagree with the destroyed disk."""
    select_records(records, history.DiskLost)[0].disk.holdings.weight_units -= 2**30
    records[-1].disks[0].holdings.weight_units += 2**30
    assert find_broken_promises() == {"conservation"}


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
    originals = [decode_report(disk.ledger_report) for disk in records[-1].disks]
    reports = [decode_report(report) for report in summarize_history(history_path).ledger_reports]
    assert sum(len(report.joins) for report in originals) > SCENARIO.peer_count
    assert sum(len(report.joins) for report in reports) == SCENARIO.peer_count
    assert compute_audit(reports) == compute_audit(originals)


def test_summary_that_inflates_to_3_gb_is_refused(tmp_path):
    (path := tmp_path / "summary.json.gz").write_bytes(gzip.compress(bytes(10**7)) * 300)
    with pytest.raises(InvalidInputError, match=f"more than the limit of {MAX_SUMMARY_SIZE_BYTES} bytes"):
        read_summary(path)


def test_negative_departed_weight_is_unbalanced():
    def create_totals(weight_units):
        return accounting.DiskTotals(holdings=Amount(mass=np.zeros(1), weight_units=weight_units))

    balance = accounting.Balance(contributed=create_totals(2).holdings, live=create_totals(3), lost=create_totals(-1))
    (violation,) = accounting.reconcile_balance(balance, (0, 1)).list_violations()
    assert "departed weight is negative" in violation


def test_unwritable_history_path_is_invalid_input(history_path):
    with pytest.raises(InvalidInputError, match="cannot write the history"):
        history.HistoryWriter(history_path / "history.jsonl")


def create_amount(mass, weight=0):
    return Amount(mass=np.array([float(mass)]), weight_units=weight * 2**64)


def create_disk(peer, mass, weight=1, rollback_count=0, **channels):
    holdings = create_amount(mass, weight)
    return history.Disk(peer=peer, holdings=holdings, last_receipt=None, rollback_count=rollback_count, **channels)


def reconcile_disks(disks, lost_disks=(), restored_disk=None):
    """Reconcile the disks of peers 0 and 1, each of which joined with a weight of 1 and a mass of 10."""
    book = accounting.ReceiptBook((0, 1))
    for peer in range(2):
        book.add_record(history.Joined(peer=peer, weight=1.0, model=np.full(1, 10.0)))
    for disk in lost_disks:
        book.add_record(history.DiskLost(disk=disk))
    if restored_disk:
        book.add_record(history.DiskCopied(time_s=0, source_peer=restored_disk.peer, disk=restored_disk))
    return accounting.reconcile_balance(book.build_balance(disks), (0, 1))


@pytest.mark.parametrize("credited_fraction", [0, 0.5, 1, 2])
@pytest.mark.parametrize("cursor", [0, 1])
def test_share_that_an_overwritten_disk_credited_counts_exactly_as_its_copy_records(cursor, credited_fraction):
    sender = create_disk(1, 8, committed={"b:a:1": create_amount(2)})
    restored = create_disk(0, 10 + 2 * credited_fraction, cursors={"b:a": cursor})
    overwritten, backup = create_disk(0, 12, cursors={"b:a": 1}), create_disk(0, 10, cursors={"b:a": 0})
    result = reconcile_disks([restored, sender], [overwritten], backup)
    assert (result.list_violations() == []) == (credited_fraction == cursor)


@pytest.mark.parametrize(
    ("is_delivered", "is_rolled_back", "is_accepted"), [(False, False, True), (True, False, False), (True, True, True)]
)
def test_restored_disk_must_roll_back_once_its_original_has_delivered_mass(is_delivered, is_rolled_back, is_accepted):
    committed = {} if is_delivered else {"a:b:6": create_amount(2)}
    overwritten = create_disk(0, 8, commit_counts={"a:b": 6}, committed=committed)
    receiver = create_disk(1, 10 + 2 * is_delivered, cursors={"a:b": 5 + is_delivered})
    backup = create_disk(0, 10, commit_counts={"a:b": 5})
    restored = create_disk(0, 0, weight=0, rollback_count=1) if is_rolled_back else backup
    assert (reconcile_disks([restored, receiver], [overwritten], backup).list_violations() == []) == is_accepted


@pytest.mark.parametrize("cursor", [0, 1])
def test_share_in_an_outbox_to_the_same_disk_counts_once(cursor):
    disk = create_disk(0, 8 + 2 * cursor, committed={"a:c:1": create_amount(2)}, cursors={"a:c": cursor})
    assert reconcile_disks([disk, create_disk(1, 10)]).list_violations() == []


@pytest.mark.parametrize("is_leaver_lost", [False, True])
def test_shares_inside_nested_handovers_count_with_the_disk_that_holds_them(is_leaver_lost):
    # The innermost share goes to an inbox that is itself in flight.
    inner = history.Channels(committed={"a:c:1": create_amount(10, 1)})
    outer = history.Channels(cursors={"a:c": 0}, handovers={"d:b:1": inner})
    leaver, successor = create_disk(0, 0, weight=0, handovers={"a:b:1": outer}), create_disk(1, 10, cursors={"a:b": 0})
    result = reconcile_disks([successor], [leaver]) if is_leaver_lost else reconcile_disks([leaver, successor])
    assert (result.list_violations(), result.departed.weight_units) == ([], is_leaver_lost * 2**64)


def sum_simulated_disks(devices, projection, directory):
    for device in devices:
        (directory / device.name).mkdir(exist_ok=True)
        for name, content in device.disk.get_contents().items():
            (directory / device.name / name).write_bytes(content)
    reader = DiskReader(projection)
    disks = [reader.read_disk(index, directory / device.name) for index, device in enumerate(devices)]
    return accounting.sum_disks(disks, projection.bounds)


@pytest.mark.parametrize("has_recovery", [False, True])
@pytest.mark.parametrize("lost_type", [MaskedUpload, UploadOutcome])
def test_masked_upload_counts_once_while_open_sealed_and_refunded(request, tmp_path, lost_type, has_recovery):
    if not has_recovery:
        request.getfixturevalue("without_sum_recovery")
    swarm, owner, members = create_masked_swarm()
    projection = Projection(swarm.workload.get_model(0), 16)
    devices = [swarm.devices[name] for name in (*members, owner)]
    sent = update_until(swarm, lost_type, is_lost=True)
    expected = projection.project_tensors(swarm.schema.split(swarm.oracle.compute_total(swarm.oracle.list_live()).mass))

    def check_disks():
        total = sum_simulated_disks(devices, projection, tmp_path).compute_total()
        np.testing.assert_allclose(total.mass, expected, rtol=0, atol=1e-10)

    swarm.devices[owner].stop()
    swarm.network.intercept = None
    check_disks()
    wait_for_convergence(swarm, members)
    leaver = next(sender for sender, _, message in sent if isinstance(message, MaskedUpload))
    complete_handover(swarm, leaver, is_permanent=True)
    check_disks()
    swarm.devices[owner].start()
    wait_for_convergence(swarm)
    assert bool(swarm.oracle.record_counts["UploadRefunded"]) == (has_recovery or lost_type is MaskedUpload)
    check_disks()


def test_disks_balance_at_every_step_of_a_leave(tmp_path):
    swarm = create_swarm("abc")
    projection, handover_cursor_count = Projection(swarm.workload.get_model(0), 16), 0
    leaver_name = find_non_owner(swarm)
    devices = list(swarm.devices.values())

    def check_disks():
        nonlocal handover_cursor_count
        totals = sum_simulated_disks(devices, projection, tmp_path)
        handover_cursor_count += sum(len(handover.cursors) for handover in totals.handovers.values())
        assert totals.compute_total().weight_units == 3 * 2**64
        np.testing.assert_allclose(totals.compute_total().mass, expected.mass, rtol=0, atol=1e-11)
        return leaver_name not in swarm.devices

    submit_update(swarm, leaver_name, 3.0)
    expected = sum_simulated_disks(devices, projection, tmp_path).compute_total()
    swarm.devices[leaver_name].hand_over(100, is_permanent=True)
    assert swarm.run_rounds(10, check_disks)
    assert handover_cursor_count > 0


@pytest.mark.parametrize(
    ("is_original_lost", "clone_weight", "rollback_count", "is_accepted"),
    [
        (False, 0, 1, True),
        (False, 1, 0, False),
        (True, 0, 1, True),
        (True, 1, 0, True),
        (True, 1, 1, False),
    ],
)
def test_clone_keeps_its_weight_only_in_place_of_a_lost_original(
    is_original_lost, clone_weight, rollback_count, is_accepted
):
    book = accounting.ReceiptBook((0, 1))
    book.add_record(history.Joined(peer=0, weight=1.0, model=np.ones(1)))
    book.add_record(history.DiskCopied(time_s=0, source_peer=0, disk=create_disk(1, 1)))
    disks = [create_disk(1, clone_weight, clone_weight, rollback_count), create_disk(0, 1)]
    if is_original_lost:
        book.add_record(history.DiskLost(disk=disks.pop()))
    result = accounting.reconcile_balance(book.build_balance(disks), (0, 1))
    assert (result.list_violations() == []) == is_accepted


def test_accounting_imports_no_peer_code():
    tree = ast.parse(Path(accounting.__file__).read_text(encoding="utf-8"))
    packages = {
        node.module.split(".")[1] for node in ast.walk(tree) if getattr(node, "module", "").startswith("pushsum")
    }
    assert packages == {"base", "results", "testing"}


def test_incomplete_last_line_is_discarded_on_reopening(history_path, records, tmp_path):
    path = tmp_path / "history.jsonl"
    path.write_bytes(history_path.read_bytes()[:-10])
    writer = history.HistoryWriter(path)
    writer.append_records(records[-1])
    writer.close()
    assert path.read_bytes() == history_path.read_bytes()
