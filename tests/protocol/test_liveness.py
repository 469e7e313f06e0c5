"""Any connected set of peers keeps averaging."""

import pytest

from pushsum.base import tuning
from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import GossipOffer, Ping
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, get_protocol, submit_update, wait_until


@pytest.mark.parametrize(("mixing", "group_size"), [("groups", 48), ("groups", 6), ("groups", 1), ("pairs", 48)])
def test_a_swarm_of_mostly_dial_only_peers_converges(mixing, group_size):
    swarm = create_swarm("", size=3000, mixing=mixing, group_size=group_size)
    for index in range(21):
        add_peer(swarm, f"peer{index}", float(index), is_dial_only=index >= 2)
    assert_converges_to(swarm, 10.0)


@pytest.mark.parametrize("slowdowns", [(10,), (10, 10), (10, 10, 10, 10), (1, 10, 10)])
def test_slow_peers_converge(slowdowns):
    swarm = create_swarm("")
    for name, slowdown in zip("abcd", slowdowns, strict=False):
        add_peer(swarm, name, slowdown=slowdown)
    swarm.run_rounds(25)
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("name", "abcd")
def test_the_others_keep_averaging_while_any_one_peer_is_paused(name):
    swarm = create_swarm("abcd")
    others = sorted(set("abcd") - {name})
    swarm.devices[name].node.is_paused = True
    swarm.run_rounds(2)
    submit_update(swarm, others[0], 12.0)
    assert assert_converges_to(swarm, 5.0, others) <= 3
    swarm.devices[name].node.resume()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_each_side_of_a_partition_averages_and_the_sides_reconcile(mixing):
    swarm = create_swarm("abcdef", group_size=4, mixing=mixing, staleness_limit_rounds=6)
    swarm.network.set_partition("ace")
    swarm.run_rounds(4)
    submit_update(swarm, "a", 6.0)
    submit_update(swarm, "b", 12.0)
    assert_converges_to(swarm, 3.0, "ace")
    assert_converges_to(swarm, 5.0, "bdf")
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_peer_whose_weight_was_uninstalled_elsewhere_is_current_again(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    complete_handover(swarm, "b", is_permanent=False)
    swarm.destroy_disk("a")
    add_peer(swarm, "a", 5.0)
    swarm.devices["b"].start()
    swarm.run_rounds(50)
    assert_converges_to(swarm, 5.0)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("request_type", [GossipOffer, Ping])
def test_a_pause_before_a_reply_does_not_lengthen_later_timeouts(request_type, seed):
    swarm = create_swarm("ab", stripe_count=1, group_size=1, round_period_s=0.5, seed=seed)
    node, connections = swarm.devices["a"].node, get_protocol(swarm, "a").connections

    def pause_after_request(sender, receiver, message):
        node.is_paused |= sender == "a" and isinstance(message, request_type)
        return message

    swarm.network.intercept = pause_after_request
    swarm.devices["a"].call(lambda core, now: connections.ping(next(iter(connections))))
    wait_until(swarm, lambda: node.is_paused)
    swarm.network.intercept = None
    swarm.run_rounds(19)
    submit_update(swarm, "b", 4.0)
    node.resume()
    swarm.run_rounds(0.1)
    assert connections.timeouts.failure_s <= 2 * connections.timeouts.base_s
    assert assert_converges_to(swarm, 3.0) <= 15


def test_swarms_that_filled_their_views_apart_meet_through_their_seeds(monkeypatch):
    monkeypatch.setattr(tuning, "VIEW_SIZE", 4)
    swarm, sides = create_swarm(""), ("abcdef", "uvwxyz")
    for name in "".join(sides):
        swarm.add_host(name, ["a", "u"])
    swarm.network.set_partition(sides[0])
    for value, names in zip((1.0, 3.0), sides, strict=True):
        for name in names:
            add_peer(swarm, name, value)
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)
