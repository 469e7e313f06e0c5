"""An owner that answers just within every timeout."""

from tests.protocol.support import create_swarm, find_non_owner, get_protocol, list_owners, submit_update


def test_a_throttled_owner_loses_its_stripe_to_a_fast_member():
    swarm = create_swarm("abcde", stripe_count=1, round_period_s=1.0)
    (owner,), member = list_owners(swarm), find_non_owner(swarm)
    node = swarm.devices[owner].node
    pause_s = 0.85 * get_protocol(swarm, member).connections.timeouts.failure_s
    for _ in range(30):
        submit_update(swarm, member, 1.0)
        node.is_paused = True
        swarm.run_rounds(pause_s)
        node.resume()
        swarm.run_rounds(0.05)
    assert owner not in list_owners(swarm)
