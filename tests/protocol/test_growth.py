"""What a peer saves stays bounded, or is spread over the swarm."""

import pytest

from pushsum.errors import UpdateConflictError
from pushsum.ledger import receipts
from pushsum.node import handover, protocol_node
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update


def test_a_leaver_spreads_its_join_records_and_loses_none(monkeypatch):
    monkeypatch.setattr(handover, "JOIN_BATCH_SIZE", 2)
    swarm = create_swarm("a")
    for _ in range(12):
        add_peer(swarm, "z")
        swarm.run_rounds(2)
        swarm.destroy_disk("z")
    departed_ids = set(swarm.devices["a"].state.ledger.joins)
    successors = [add_peer(swarm, name) for name in "bcd"]
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    counts = [len(departed_ids & device.state.ledger.joins.keys()) for device in successors]
    assert max(counts) < sum(counts) == 12
    assert check_audit(swarm).joined_weight == 16


def test_an_update_whose_receipt_has_expired_does_not_apply_again(monkeypatch):
    monkeypatch.setattr(receipts, "MAX_RECEIPT_COUNT", 4)
    monkeypatch.setattr(receipts, "_EXPIRY_BATCH_SIZE", 2)
    swarm = create_swarm("ab")
    first, *_, last = (submit_update(swarm, "a", 1.0) for _ in range(10))
    restart_peer(swarm, "a")
    device = swarm.devices["a"]
    updates = device.history.client.updates
    assert len(device.state.receipts.recent) < 6
    with pytest.raises(UpdateConflictError, match="expired"):
        device.submit_update(updates[first.update_id], first.update_id)
    assert device.submit_update(updates[last.update_id], last.update_id) == last
    assert_converges_to(swarm, 6.0)


def test_a_peer_with_many_channels_starts_an_incarnation_without_a_rollback(monkeypatch):
    swarm = create_swarm("abcde")
    with monkeypatch.context() as patch:
        patch.setattr(protocol_node, "MAX_CHANNEL_COUNT", 3)
        for name in "abcde" * 2:
            submit_update(swarm, name, 1.0)
            swarm.run_rounds(1)
            check_audit(swarm)
    assert max(len(device.state.ledger.chain) for device in swarm.devices.values()) > 1
    assert_converges_to(swarm, 3.0)


def test_owners_keep_a_bounded_backlog_for_a_member_whose_link_is_slower_than_their_publishes():
    swarm = create_swarm("abc", size=20_000, staleness_limit_rounds=12)
    add_peer(swarm, "slow", slowdown=10.0)
    wait_for_convergence(swarm)
    swarm.network.hosts["slow"].bytes_per_s = 200
    backlogs = []
    for _ in range(150):
        swarm.submit_update("a")
        swarm.run_rounds(1)
        backlogs.append(sum(swarm.devices[name].get_status().unacknowledged_share_count for name in "abc"))
    assert 8 < max(backlogs) < 140
    swarm.network.hosts["slow"].bytes_per_s = swarm.config.links.bytes_per_s / 10
    assert wait_for_convergence(swarm)
