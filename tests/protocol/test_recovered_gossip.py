"""The recovery of an owner that had gossiped a sum with its own update."""

import pytest

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import create_swarm, find_coordinator, list_owners, submit_update, wait_for_delivery


@pytest.mark.parametrize(
    "stops_other_group",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="W202", strict=True, raises=PromiseViolationError))],
)
def test_a_recovery_does_not_make_the_update_of_its_owner_negative(stops_other_group):
    swarm = create_swarm("abcdefghij", stripe_count=1, group_size=6)
    owner = list_owners(swarm)[0]
    others = [each for each in swarm.devices if find_coordinator(swarm, each) != find_coordinator(swarm, owner)]
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
    wait_for_delivery(swarm, "gossip", is_lost=False)
    swarm.run_rounds(0.02)
    stopped_names = [owner, *(others if stops_other_group else ())]
    swarm.devices[owner].stop(is_power_lost=True)
    swarm.run_rounds(10)
    for name in stopped_names[1:]:
        swarm.devices[name].stop(is_power_lost=True)
    swarm.run_rounds(40)
    markers = swarm.oracle._marker_indexes
    assert all(each.state.holding.estimate[markers].min() > -0.01 for each in swarm.devices.values() if each.node)
    for name in stopped_names:
        swarm.devices[name].start()
    wait_for_convergence(swarm)
