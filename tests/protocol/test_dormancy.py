"""Throttled peers in the simulator. All peers join with a weight of 1."""

import pytest

from pushsum.node.handover import Throttle
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    get_protocol,
    submit_update,
    wait_until,
)


def set_throttle(swarm, names, throttle):
    for name in names:
        swarm.devices[name].node.throttle = throttle
        swarm.devices[name].node.run_batch()


def make_dormant(swarm, names, throttle=Throttle.HAND_OVER):
    set_throttle(swarm, names, throttle)
    wait_until(swarm, lambda: all(swarm.devices[name].get_status().phase == "dormant" for name in names))


@pytest.mark.parametrize(("throttle", "dormant_weight"), [(Throttle.HAND_OVER, 0), (Throttle.DISCONNECT, 1)])
def test_a_dormant_peer_takes_no_part_and_loses_no_update(throttle, dormant_weight):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", 4)
    make_dormant(swarm, "d", throttle)
    counters = swarm.devices["d"].get_status().counters
    submit_update(swarm, "a", 8)
    swarm.run_rounds(50)
    status = swarm.devices["d"].get_status()
    assert (status.weight, status.is_current, status.counters) == (dormant_weight, False, counters)
    set_throttle(swarm, "d", Throttle.NONE)
    assert_converges_to(swarm, 4)


def test_members_that_hand_over_together_do_not_move_all_stripes_to_the_last_one():
    swarm = create_swarm("abcdef", size=12, stripe_count=6)
    for name in "bcdef":
        submit_update(swarm, name, 6)
    set_throttle(swarm, "bcdef", Throttle.HAND_OVER)
    while not swarm.devices["b"].get_status().mixed_update_index:
        assert swarm.devices["a"].get_status().owned_stripe_count <= 2
        swarm.run_rounds(0.01)


@pytest.mark.parametrize(("has_budget", "expected_fraction"), [(False, 1 / 2), (True, 1 / 6)])
def test_with_a_budget_dormant_peers_count_in_the_mean_of_the_steps(has_budget, expected_fraction):
    swarm = create_swarm("abcdef")
    make_dormant(swarm, "cdef")
    swarm.run_rounds(1)
    get_protocol(swarm, "a").steps._has_budget = has_budget
    scale = swarm.submit_update("a", as_step=True).scale
    assert scale / 6 == pytest.approx(expected_fraction)
