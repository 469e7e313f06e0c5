"""Convergence among slow peers, and the load that a stall leaves behind."""

import pytest

from pushsum.testing.simulator.fault_search import run_seed
from tests.protocol.support import add_peer, create_swarm


@pytest.mark.xfail(reason="H1", raises=AssertionError)
@pytest.mark.parametrize("seed", [704083, 810113])
def test_a_swarm_with_slow_peers_converges_in_time(seed):
    assert not run_seed(seed).failures


@pytest.mark.xfail(reason="W2", raises=AssertionError)
@pytest.mark.parametrize("seed", [4200082, 4200110, 4200137])
def test_no_update_is_reported_as_published_early(seed):
    assert not run_seed(seed).failures


@pytest.mark.xfail(reason="H2", raises=AssertionError)
def test_peers_that_stall_in_turn_make_fewer_handshakes_than_there_are_peers():
    swarm = create_swarm("ab", stripe_count=8)
    for name in "cdefghijkl":
        add_peer(swarm, name, is_dial_only=True)
    swarm.run_rounds(15)
    for host in swarm.network.hosts.values():
        host.counters["handshakes"] = 0
    for names in ("acdefg", "bhijkl") * 2:
        for name in names:
            swarm.devices[name].node.is_paused = True
        swarm.run_rounds(3)
        for name in names:
            swarm.devices[name].node.resume()
    assert sum(host.counters["handshakes"] for host in swarm.network.hosts.values()) < len(swarm.devices)
