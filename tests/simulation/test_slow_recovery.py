"""The load that a stall leaves behind."""

import pytest

from pushsum.testing.simulator.fault_search import run_seed
from tests.protocol.support import add_peer, create_swarm


@pytest.mark.xfail(reason="H2", strict=True, raises=AssertionError)
def test_peers_that_stall_in_turn_make_fewer_handshakes_than_there_are_peers():
    swarm = create_swarm("ab", stripe_count=8)
    for name in "cdefghijkl":
        add_peer(swarm, name, is_dial_only=True)
    swarm.run_rounds(15)
    for host in swarm.network.hosts.values():
        host.counters["handshakes"] = 0
    for names in ("acdefg", "bhijkl") * 2:
        for name in names:
            swarm.devices[name].pause()
        swarm.run_rounds(3)
        for name in names:
            swarm.devices[name].resume()
    assert sum(host.counters["handshakes"] for host in swarm.network.hosts.values()) < len(swarm.devices)


@pytest.mark.xfail(reason="H1", strict=False, raises=AssertionError)
def test_slow_trainers_converge_through_one_slow_public_peer():
    """It is not strict, since any change of the protocol alters what a seed does."""
    assert run_seed(580260).failures == {}


@pytest.mark.xfail(reason="H3", strict=False, raises=AssertionError)
def test_leave_meets_its_deadline_if_a_neighbor_vanishes_after_delayed_replies():
    """It is not strict, since any change of the protocol alters what a seed does."""
    assert run_seed(50001198).failures == {}
