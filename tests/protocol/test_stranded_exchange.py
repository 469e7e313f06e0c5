"""An exchange with a group that is uninstalled before it confirms that exchange."""

import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import assert_converges_to, create_swarm, find_coordinator, submit_update, wait_for_delivery


@pytest.mark.xfail(reason="H156", raises=AssertionError)
def test_an_earlier_update_is_published_again_after_a_gossip_partner_is_uninstalled():
    swarm = create_swarm("abcdefgh", stripe_count=1, group_size=6)
    submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 2.0)
    others = [each for each in swarm.devices if find_coordinator(swarm, each) != find_coordinator(swarm, "a")]
    submit_update(swarm, others[0], 8.0)
    wait_for_delivery(swarm, "gossip", is_lost=False)
    swarm.run_rounds(0.2)
    for name in others:
        swarm.destroy_disk(name)
    wait_for_convergence(swarm)
    swarm.run_rounds(35)
    assert swarm.devices["a"].get_status().mixed_update_index == 1
