from dataclasses import replace

import pytest

from pushsum.ledger import records
from pushsum.ledger.audit import build_ledger_report, compute_audit, compute_running_audit
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, encode_handover_records
from pushsum.results import AuditReport
from tests.ledger.support import UNIT, apply_records, commit_share, create_peer, create_weight_share, credit_share


def create_states(committed_count, credited_count, acknowledged_count):
    """Peers 1 and 2 joined with weights of 5 and 3. Peer 1 has sent shares of weight 1."""
    sender, receiver = create_peer(1, weight=5), create_peer(2, weight=3)
    for _ in range(committed_count):
        commit_share(sender, 2, create_weight_share(sender, 1))
    for _ in range(credited_count):
        credit_share(receiver, Channel(1, 2), create_weight_share(sender, 1))
    if acknowledged_count:
        apply_records(sender, records.SharesAcknowledged(Channel(1, 2), acknowledged_count, 2))
    apply_records(sender, records.JoinsReplicated({2: 3 * UNIT}))
    return sender, apply_records(receiver, records.JoinsReplicated({1: 5 * UNIT}))


def create_reports(*counts):
    return [build_ledger_report(state) for state in create_states(*counts)]


def audit_passes(reports, later_reports):
    return compute_running_audit(dict(enumerate(reports)), dict(enumerate(later_reports)))


def test_open_share_is_in_flight_between_audited_disks_and_otherwise_in_doubt():
    sender, receiver = create_reports(3, 1, 1)
    assert compute_audit([sender, receiver]) == AuditReport(2, 8, 8, 0, 2, 2, 0, 0, 0, 0, (), (), False)
    assert compute_audit([sender]) == AuditReport(1, 8, 2, 6, 0, 0, 2, 2, 0, 0, (), (), False)
    assert compute_audit([receiver]) == AuditReport(1, 8, 4, 4, 0, 0, 0, 0, 0, 0, (), (), False)


@pytest.mark.parametrize("counts", [(0, 1, 0), (1, 2, 0), (2, 1, 2), (1, 0, 1)])
def test_share_that_was_credited_twice_or_lost_is_a_mismatch(counts):
    audit = compute_audit(create_reports(*counts))
    assert (audit.is_balanced, audit.weight_error) == (False, 1)
    assert f"debited {counts[0]} " in audit.mismatches[0]


@pytest.mark.parametrize("counts", [(0, 1, 0), (1, 2, 1), (2, 1, 2), (1, 0, 1)])
def test_skew_between_running_peers_is_explained_only_by_later_growth(counts):
    reports, count = create_reports(*counts), max(counts)
    audit = audit_passes(reports, create_reports(count, count, count))
    assert (audit.is_balanced, audit.live_weight, audit.in_flight_weight) == (True, 8, counts[0] > counts[1])
    assert not audit_passes(reports, reports).is_balanced


def test_departed_weight_that_arrives_between_the_passes_is_provisional():
    before, after = create_reports(1, 0, 0)[1:], create_reports(1, 1, 1)[1:]
    assert audit_passes(before, after).is_provisional
    assert not audit_passes(after, after).is_provisional


def test_one_unit_that_the_accounts_do_not_explain_is_a_mismatch():
    sender, receiver = create_reports(1, 1, 1)
    audit = compute_audit([replace(sender, held_weight=sender.held_weight + 1), receiver])
    assert audit.weight_error == 2**-64
    assert "more than its accounts explain" in audit.mismatches[0]


def test_copied_disk_is_a_mismatch_but_disks_that_never_started_are_distinct():
    state = create_peer()
    audit = compute_audit([build_ledger_report(state)] * 2)
    assert ("more than one disk" in audit.mismatches[0], audit.weight_error) == (True, 3)
    state.ledger.chain.clear()
    audit = compute_audit([build_ledger_report(state)] * 2)
    assert (audit.is_balanced, audit.joined_weight) == (True, 6)


def test_negative_departed_weight_is_not_balanced():
    audit = compute_audit([replace(create_reports(1, 1, 1)[1], joins={})])
    assert (audit.departed_weight, audit.weight_error, audit.is_balanced) == (-1, 0, False)
    assert "hold 1 more weight" in audit.mismatches[0]


def test_debt_and_retired_accounts_balance():
    sender, _ = create_states(6, 6, 6)
    audit = compute_audit(
        [build_ledger_report(apply_records(sender, records.Started(3, 0, None), records.RecordsExpired(1.0)))]
    )
    assert (audit.is_balanced, audit.live_weight, audit.owed_weight, audit.departed_weight) == (True, -1, 1, 9)


def test_peer_that_retires_accounts_between_the_passes_makes_the_audit_provisional():
    sender, receiver = create_states(1, 1, 1)
    apply_records(sender, records.Started(3, 0, None), records.RecordsExpired(1.0))
    later_reports = [build_ledger_report(sender), build_ledger_report(receiver)]
    audit = audit_passes([create_reports(0, 0, 0)[0], later_reports[1]], later_reports)
    assert (audit.is_balanced, audit.is_provisional, audit.joined_weight) == (True, True, 8)


def test_outbox_that_the_first_pass_sees_on_neither_disk_makes_the_audit_provisional():
    states = leaver, _, successor = [*create_states(1, 0, 0), create_peer(3, weight=1)]
    early_report = build_ledger_report(successor)
    commit_share(leaver, 3, handover := encode_handover_records(HandoverRecords(outboxes=leaver.outboxes)))
    credit_share(successor, Channel(1, 3), handover)
    apply_records(leaver, records.SharesAcknowledged(Channel(1, 3), 1, 3))
    reports = [build_ledger_report(state) for state in states]
    audit = audit_passes([*reports[:2], early_report], reports)
    assert (audit.is_balanced, audit.departed_weight, audit.is_provisional) == (True, 1, True)
    assert compute_audit(reports).departed_weight == 0


def test_leaver_contributes_only_its_join_records():
    leaver, successor = create_states(5, 5, 5)
    reports = [
        build_ledger_report(apply_records(leaver, records.Left())),
        replace(build_ledger_report(successor), joins={}),
    ]
    assert compute_audit(reports) == AuditReport(2, 8, 8, 0, 0, 0, 0, 0, 0, 0, (), (), False)
    assert compute_audit([replace(reports[0], accounts=()), reports[1]]) == compute_audit(reports)


@pytest.mark.parametrize("debited_count", [4, 5])
def test_peer_that_leaves_between_the_passes_explains_exactly_what_it_debited(debited_count):
    leaver, successor = create_states(debited_count, 5, debited_count)
    later_reports = [build_ledger_report(apply_records(leaver, records.Left())), build_ledger_report(successor)]
    audit = audit_passes([create_reports(0, 0, 0)[0], later_reports[1]], later_reports)
    assert (audit.is_balanced, audit.weight_error) == (debited_count == 5, 5 - debited_count)
    assert (audit.departed_weight, audit.is_provisional) == (0, False)


@pytest.mark.parametrize("credited_weight", [1, 2])
def test_weight_that_passes_through_an_unread_peer_is_excused_only_up_to_the_later_debit(credited_weight):
    receiver = create_peer(3, weight=1)
    credit_share(receiver, Channel(2, 3), create_weight_share(receiver, 3 + credited_weight))
    audit = audit_passes(*([create_reports(*[count] * 3)[0], build_ledger_report(receiver)] for count in (0, 1)))
    assert (audit.is_balanced, audit.departed_weight) == (credited_weight == 1, 1 - credited_weight)
    assert audit.is_provisional


def compute_weights(*states):
    """Return the live, in-flight and departed weight of an audit that must balance."""
    audit = compute_audit([build_ledger_report(state) for state in states])
    assert audit.is_balanced, audit
    return audit.live_weight, audit.in_flight_weight, audit.departed_weight


def test_expired_share_is_departed_although_both_ends_are_audited():
    sender, receiver = create_states(3, 1, 1)
    assert compute_weights(apply_records(sender, records.OutboxExpired(Channel(1, 2))), receiver) == (6, 0, 2)


def pass_inboxes(states, leaver_id):
    """Pass a peer's inboxes to the next, which credits a share of peer 1. Yield the credited weight after each step."""
    leaver, successor = states[leaver_id - 1 : leaver_id + 1]
    commit_share(
        leaver, leaver_id + 1, handover := encode_handover_records(HandoverRecords(inboxes=leaver.ledger.inboxes))
    )
    yield 0
    credit_share(successor, Channel(leaver_id, leaver_id + 1), handover)
    assert successor.ledger.inboxes[leaver_id + 1].audit_cursors == {leaver_id: 1}
    credit_share(successor, Channel(1, 2), create_weight_share(successor, 1))
    yield 1


@pytest.fixture
def states():
    return [*create_states(4, 1, 1), create_peer(3, weight=1), create_peer(4, weight=1)]


def test_share_stays_live_while_its_inbox_passes_through_an_unfinished_leave(states):
    for credited_weight in pass_inboxes(states, 2):
        assert compute_weights(*states) == (10, 3 - credited_weight, 0)
    list(pass_inboxes(states, 3))
    assert states[3].ledger.inboxes[2].audit_cursors == {1: 3}
    assert compute_weights(states[0], states[3]) == (4, 1, 5)
    assert compute_weights(*states[:2], states[3]) == (8, 1, 1)


def test_audit_balances_during_two_successive_unfinished_leaves(states):
    list(pass_inboxes(states, 2))
    for credited_weight in pass_inboxes(states, 3):
        assert compute_weights(*states) == (10, 2 - credited_weight, 0)
