"""One exchange, broken at each of its steps."""

import dataclasses

import numpy as np
import pytest

from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.ledger.shares import RawContent
from pushsum.protocol.messages import Payload
from tests.protocol.harness import create_swarm, stop_at

STEPS = ["Offer", "Accept", "Payload", "Staged", "Commit", "Ack", "Forgotten"]


def test_an_exchange_takes_these_steps():
    swarm = create_swarm("ab", share_encoding="float32")
    swarm.run_rounds(3, until=lambda: swarm.get_total("shares_received"))
    assert [name for _, _, name in swarm.transcript if name in STEPS] == STEPS


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("restarted", ["", "a", "b", "ab"])
def test_a_lost_message_and_power_loss_cost_only_time(step, restarted):
    swarm = create_swarm("ab")
    stop_at(swarm, step)
    for name in restarted:
        swarm.cut_power(name)
        swarm.start(name)
    swarm.run_rounds(5)
    assert swarm.audit().is_balanced
    swarm.isolated = set()
    swarm.run_rounds(30)
    assert swarm.compute_error() < 1e-4
    assert swarm.compute_drift() < 1e-12
    assert (swarm.audit().live_weight, swarm.audit().in_flight_weight) == (3.0, 0.0)
    assert all(
        status.staged_share_count == status.unacknowledged_share_count == 0 for status in map(swarm.get_status, "ab")
    )
    # A share that a restarted peer settled stays dormant until the departure timeout, in case that peer is a clone.
    swarm.run_rounds(swarm.settings.departure_timeout_s / swarm.settings.round_period_s if restarted else 0)
    assert all(not core.state.incoming and not core.state.outgoing for core in swarm.cores.values())


def test_no_timeout_refunds_a_committed_share_or_drops_a_staged_one():
    swarm = create_swarm("ab", departure_timeout_s=50.0)
    sender, receiver = stop_at(swarm, "Commit")
    swarm.run_rounds(400)
    assert swarm.get_status(sender).unacknowledged_share_count == 1
    assert swarm.get_status(receiver).staged_share_count == 1
    assert swarm.audit().in_flight_weight == swarm.contributions[sender][0] / 2


def test_a_share_staged_from_a_destroyed_sender_is_departed_and_in_doubt():
    swarm = create_swarm("ab")
    sender, _ = stop_at(swarm, "Commit")
    swarm.cut_power(sender)
    del swarm.disks[sender]
    report, sender_weight = swarm.audit(), swarm.contributions[sender][0]
    assert report.is_balanced
    assert (report.departed_weight, report.in_doubt_weight) == (sender_weight, sender_weight / 2)


@pytest.mark.parametrize(("is_permanent", "expected_phase"), [(True, "leaving"), (False, "suspended")])
def test_doubt_with_a_departed_peer_blocks_leave_but_not_suspend(is_permanent, expected_phase):
    swarm = create_swarm("abc", departure_timeout_s=50.0)
    sender, receiver = stop_at(swarm, "Commit")
    swarm.cut_power(sender)
    swarm.isolated = set()
    swarm.run_rounds(10)
    swarm.hand_over(receiver, is_permanent=is_permanent)
    swarm.run_rounds(3)
    assert swarm.cores[receiver].phase == expected_phase
    assert swarm.get_status(receiver).staged_share_count == 1


@pytest.mark.parametrize("values", [np.full(64, np.nan), np.full(64, np.inf), np.ones(63)])
def test_an_invalid_payload_is_refused_before_it_is_saved(values):
    swarm = create_swarm("ab")

    def replace_content(sender, receiver, message):
        if isinstance(message, Payload):
            object.__setattr__(message, "content", RawContent(values, 1.0))

    swarm.intercept = replace_content
    swarm.run_rounds(3)
    assert swarm.get_total("connections_refused") > 0
    assert swarm.get_total("shares_received") == 0
    assert swarm.compute_drift() == 0


def test_the_audit_finds_a_credit_without_a_debit():
    swarm = create_swarm("ab")
    swarm.run_rounds(3)
    first, second = (build_ledger_report(disk.read_state()) for disk in swarm.disks.values())
    own, other, debited, credited = first.accounts[0]
    first = dataclasses.replace(
        first, held_weight=first.held_weight + 1, accounts=((own, other, debited, credited + 1),)
    )
    report = compute_audit([first, second])
    assert report.weight_error == 2.0**-64
    assert len(report.mismatches) == 1
