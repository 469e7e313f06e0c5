"""A seed that starts a separate swarm is found by peers whose views are full, and reachability is checked again."""

from pushsum.base import tuning
from pushsum.wire.messages import DialBackRequest
from tests.protocol.support import add_peer, create_swarm, get_node, restart_peer, wait_until


def test_peers_that_restart_with_full_views_find_a_late_seed(monkeypatch):
    monkeypatch.setattr(tuning, "VIEW_SIZE", 8)
    swarm = create_swarm("")
    swarm.add_host("late", [])
    for name in "abcdefghijkl":
        add_peer(swarm, name, seeds=["a", "late"])
    swarm.run_rounds(40)
    for name in "abcdefghijkl":
        restart_peer(swarm, name)
        swarm.run_rounds(1)
    add_peer(swarm, "late")
    wait_until(swarm, lambda: swarm.devices["late"].get_status().contact_count, max_rounds=60)


def test_a_dial_back_request_on_a_replaced_connection_is_no_failure():
    swarm = create_swarm("ab")
    overlay = get_node(swarm, "b").overlay
    (connection,) = overlay.connections
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, DialBackRequest) else message
    overlay.reachability._dial_back_at = 0.0
    swarm.devices["b"].call(lambda core, now: core.advance(now))
    swarm.network.intercept = None
    swarm.devices["b"].call(lambda core, now: overlay.connections.close(connection))
    assert not swarm.run_rounds(4, lambda: not overlay.reachability.is_public)


def test_a_new_ipv6_address_causes_a_dial_back():
    swarm, requests = create_swarm("ab"), []
    swarm.run_rounds(3)
    overlay = get_node(swarm, "b").overlay
    (connection,) = overlay.connections
    swarm.network.intercept = lambda _, __, message: requests.append(isinstance(message, DialBackRequest)) or message
    for address, expected_count in (("[2001:db8::1]:1", 1), ("[2001:db8::1]:2", 1), ("[2001:db8:1::1]:1", 2)):
        overlay.reachability._observe_own_address(connection, address)
        swarm.run_rounds(2)
        assert sum(requests) == expected_count
