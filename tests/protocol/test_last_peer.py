"""Only the last peer of a swarm is current without a connection."""

import pytest

from pushsum.node.dispatch import Dispatcher
from pushsum.node.life_cycle import State
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, get_protocol, submit_update, wait_until

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def test_a_peer_that_has_met_only_a_leaver_is_not_the_last(mixing):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "b", is_dial_only=True, nat_kind="symmetric")
    assert_converges_to(swarm, 1.0)
    swarm.devices["a"].hand_over(100.0, is_permanent=True)
    wait_until(swarm, lambda: get_protocol(swarm, "a").life_cycle.state is State.LEAVE_CLOSING)
    swarm.network.set_offline("b", True)
    device = add_peer(swarm, "c", 7.0, is_dial_only=True, nat_kind="symmetric")
    swarm.run_rounds(0.1)
    swarm.network.set_offline("b", False)
    swarm.run_rounds(5)
    assert "a" not in swarm.devices
    assert not device.get_estimate().is_current


def test_the_last_peer_is_current_although_a_leaver_had_another_address_before(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    complete_handover(swarm, "b", is_permanent=False)
    backup = swarm.take_backup("b")
    swarm.destroy_disk("b")
    swarm.run_rounds(5)
    swarm.add_host("moved", ["a"])
    swarm.restore_backup(backup, "moved").start()
    assert_converges_to(swarm, 1.0)
    complete_handover(swarm, "moved", is_permanent=True)
    submit_update(swarm, "a", 2.0)
    assert_converges_to(swarm, 2.0)


@pytest.mark.xfail(reason="H99", strict=True, raises=AssertionError)
def test_the_last_peer_is_current_although_the_departure_notice_was_lost(mixing, monkeypatch):
    monkeypatch.setattr(Dispatcher, "_handle_departure_notice", lambda *_: None)
    swarm = create_swarm("ab", mixing=mixing)
    complete_handover(swarm, "b", is_permanent=True)
    swarm.run_rounds(60)
    assert swarm.devices["a"].get_estimate().is_current
