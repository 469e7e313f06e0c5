"""Only the last peer of a swarm is current without a connection."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import PeerDeparture
from tests.protocol.faults import begin_unconfirmed_leave, drop_messages
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update

pytestmark = pytest.mark.parametrize("mixing", ["auto", "pairs"])


def test_a_peer_that_has_met_only_a_leaver_is_not_the_last(mixing):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "b", is_dial_only=True, nat_kind="symmetric")
    assert_converges_to(swarm, 1.0)
    begin_unconfirmed_leave(swarm, "a", 100.0)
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


def test_the_last_peer_is_current_although_the_departure_notice_was_lost(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    drop_messages(swarm, PeerDeparture)
    complete_handover(swarm, "b", is_permanent=True)
    swarm.run_rounds(60)
    assert swarm.devices["a"].get_estimate().is_current
