"""What a restart must neither lose nor delay."""

from dataclasses import replace

import pytest

from pushsum.ledger.channels import Channel
from pushsum.ledger.records import OutboxExpired, Started
from pushsum.ledger.shares import EMPTY_SHARE
from pushsum.node.protocol_node import ProtocolNode
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    get_protocol,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_retention import pause_running_peers
from tests.protocol.test_successors import assert_weight_settles, commit_weight_and_stop

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def test_a_share_for_a_frozen_incarnation_survives_later_restarts(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    restart_peer(swarm, "a")
    commit_weight_and_stop(swarm, "b", "a")
    for _ in range(3):
        restart_peer(swarm, "a")
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


def test_weight_settles_after_the_accounts_of_its_receiver_have_expired(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    commit_weight_and_stop(swarm, "b", "a")
    for _ in range(3):
        restart_peer(swarm, "a")
        swarm.run_rounds(5)
        pause_running_peers(swarm)
    assert swarm.devices["a"].state.ledger.retired_count
    assert check_audit(swarm).live_weight == 3
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


def test_a_peer_suspends_within_two_rounds_of_resuming_and_then_leaves_only_a_resumed_estimate(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device = swarm.devices["c"]
    initial_estimate = device.state.holding.estimate.copy()
    for _ in range(3):
        restart_peer(swarm, "c")
        submit_update(swarm, "c", 1.0)
        device.hand_over(1e6, is_permanent=False)
        wait_until(swarm, lambda: device.node is None, max_rounds=2)
    device.start()
    complete_handover(swarm, "c", is_permanent=True)
    holders = [(each, name) for each in swarm.devices.values() for name in each.state.list_blob_names()]
    # Only the first restart has resumed weight. Its blob has the estimate of that time, and no update.
    ((holder, name),) = [(each, name) for each, name in holders if name.startswith("mass-")]
    blocks = get_protocol(swarm, holder.name).writer.load_blocks(name, 0)
    assert [block.stripe_index for block in blocks] == [0, 1]
    assert holder.state.sum_blocks(blocks) == pytest.approx(blocks[0].scale * initial_estimate)
    assert_converges_to(swarm, 2.0)


def test_a_peer_whose_last_partners_are_mostly_absent_suspends_within_two_rounds(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.run_rounds(10)
    for name in "cd":
        swarm.devices[name].stop()
    restart_peer(swarm, "b")
    swarm.devices["b"].hand_over(1e6, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices["b"].node is None, max_rounds=2)


def start_as_release_3(monkeypatch):
    """Make each start save the record of release 0.3."""
    start_incarnation = ProtocolNode._start_incarnation

    def start_without_flag(node, started_at, **start_options):
        write = node.writer.write

        def write_record(record, **options):
            write(replace(record, keeps_inboxes=False) if isinstance(record, Started) else record, **options)

        with monkeypatch.context() as patch:
            patch.setattr(node.writer, "write", write_record)
            start_incarnation(node, started_at, **start_options)

    monkeypatch.setattr(ProtocolNode, "_start_incarnation", start_without_flag)


def block_channel(swarm):
    """Stop "b" with a weight share for "a" that follows deleted shares. Return their channel."""
    receiver = swarm.devices["a"].state.own_contact
    channel = Channel(swarm.devices["b"].state.ledger.head.incarnation, receiver.incarnation)

    def expire_shares(core, now):
        for _ in range(20):
            core._protocol.transfers.commit(receiver, EMPTY_SHARE)
        core._protocol.writer.write(OutboxExpired(channel))

    swarm.devices["b"].call(expire_shares)
    commit_weight_and_stop(swarm, "b", "a")
    return channel


@pytest.mark.parametrize("receiver_action", ["stay", "restart", "leave"])
def test_a_share_settles_on_a_channel_in_which_release_3_has_expired_another(mixing, receiver_action, monkeypatch):
    start_as_release_3(monkeypatch)
    swarm = create_swarm("ab", mixing=mixing)
    channel = block_channel(swarm)
    monkeypatch.undo()
    if receiver_action == "restart":
        restart_peer(swarm, "a")
    elif receiver_action == "leave":
        swarm.network.intercept = lambda _, __, each: None if getattr(each, "channel", None) == channel else each
    swarm.devices["b"].start()
    if receiver_action == "leave":
        swarm.run_rounds(5)
        complete_handover(swarm, "a", is_permanent=True)
    assert_weight_settles(swarm, 2)


@pytest.mark.parametrize("is_marked", [True, pytest.param(False, marks=pytest.mark.xfail(reason="L2", strict=True))])
def test_a_successor_fills_the_gap_of_a_leaver(mixing, is_marked, monkeypatch):
    start_as_release_3(monkeypatch)
    swarm = create_swarm("abc", mixing=mixing)
    block_channel(swarm)
    monkeypatch.undo()
    if not is_marked:
        monkeypatch.setattr("pushsum.node.channel_handover.may_have_expired_gap", lambda *_: False)
    swarm.devices["a"].stop()
    swarm.devices["b"].start()
    swarm.run_rounds(5)
    complete_handover(swarm, "b", is_permanent=True)
    swarm.devices["a"].start()
    assert_weight_settles(swarm, 3)


def test_a_gap_stays_open_for_shares_that_another_disk_may_have(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    channel = block_channel(swarm)
    first_number = swarm.devices["b"].state.outboxes[channel].first_number
    swarm.devices["b"].start()
    swarm.run_rounds(10)
    assert swarm.devices["b"].state.outboxes[channel].first_number == first_number
