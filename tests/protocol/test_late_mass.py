"""Mass that arrives out of order. The oracle checks in every batch that no current estimate magnifies an update."""

import pytest

from pushsum.protocol.messages import GossipOffer
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    submit_update,
    sum_counter,
)


def create_weighted_swarm(weights, **options):
    swarm = create_swarm("", **options)
    for name, weight in weights.items():
        add_peer(swarm, name, weight=weight)
    wait_for_convergence(swarm)
    return swarm


@pytest.mark.parametrize("seed", range(8))
def test_faults_never_magnify_the_updates_of_a_dominant_peer(seed):
    weights = dict(zip("abcdefgh", [1, 3, 1000, 1, 10, 1, 2, 30], strict=True))
    swarm = create_weighted_swarm(weights, group_size=3, seed=seed)
    schedule = FaultSchedule(swarm)
    for _ in range(20):
        if swarm.devices["c"].node:
            swarm.submit_update("c")
        schedule.run_faults({"power_loss": 0.4, "pause": 0.6, "partition": 0.2}, 1)
    schedule.heal_swarm()
    assert wait_for_convergence(swarm) <= 30


@pytest.mark.parametrize("stale_weight", [50, 110])
def test_a_stale_peer_does_not_outweigh_newer_state_while_gossip_is_stalled(stale_weight):
    weights = {"stale": stale_weight, "a": 1, "b": 1, "c": 1, "d": 1, "e": 1, "heavy": 95}
    swarm = create_weighted_swarm(weights, group_size=3, staleness_limit_rounds=12)
    swarm.devices["stale"].stop()
    swarm.run_rounds(3)
    submit_update(swarm, "heavy", 1.0)
    swarm.run_rounds(16)
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, GossipOffer) else message
    swarm.devices["heavy"].node.is_paused = True
    swarm.devices["stale"].start()
    swarm.run_rounds(3)
    swarm.devices["heavy"].node.resume()
    expected_change = 95 / sum(weights.values())
    for _ in range(12):
        swarm.run_rounds(1)
        estimates = [device.get_estimate() for device in swarm.devices.values()]
        assert all(each.tensors["w"][0] - 1 >= 0.9 * expected_change for each in estimates if each.is_current)
    assert sum_counter(swarm, "publishes_withheld") > 0
    swarm.network.intercept = None
    assert_converges_to(swarm, 1 + expected_change)


def test_light_peers_keep_publishing_when_a_dominant_peer_dies_with_nothing_late():
    swarm = create_weighted_swarm({"a": 1, "b": 1, "c": 1, "heavy": 1000})
    submit_update(swarm, "heavy", 1.003)
    assert_converges_to(swarm, 2.0)
    swarm.devices["heavy"].stop(is_power_lost=True)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 3.0)
    assert assert_converges_to(swarm, 3.0, "abc") <= 3
