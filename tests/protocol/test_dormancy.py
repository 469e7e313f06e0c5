"""Throttled peers in the simulator. All peers join with a weight of 1."""

import pytest

from pushsum.base.phases import Throttle
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, wait_until


def set_throttle(swarm, names, throttle):
    for name in names:
        swarm.devices[name].set_throttle(throttle)


def make_dormant(swarm, names, throttle=Throttle.HAND_OVER):
    set_throttle(swarm, names, throttle)
    wait_until(swarm, lambda: all(swarm.devices[name].node.core.phase == "dormant" for name in names))


@pytest.mark.parametrize(("throttle", "expected_value"), [(Throttle.HAND_OVER, 4), (Throttle.DISCONNECT, 3)])
def test_a_dormant_peer_takes_no_part_and_loses_no_update(throttle, expected_value):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", 4)
    make_dormant(swarm, "d", throttle)
    counters = swarm.devices["d"].get_status().counters
    submit_update(swarm, "a", 8)
    swarm.run_rounds(50)
    status = swarm.devices["d"].get_status()
    assert (status.is_current, status.counters) == (False, counters)
    assert_converges_to(swarm, expected_value, "abc")
    set_throttle(swarm, "d", Throttle.NONE)
    assert_converges_to(swarm, 4)


def test_peers_that_hand_over_together_publish_their_updates_in_full_batches():
    swarm = create_swarm("abcdef", size=12, stripe_count=6, marker_count=64, min_aggregation_count=4)
    for name in "bcdef":
        submit_update(swarm, name, 6)
    make_dormant(swarm, "bcdef")
    statuses = [swarm.devices[name].get_status() for name in "bcdef"]
    assert [(each.mixed_update_index, each.counters.get("exposed_uploads", 0)) for each in statuses] == [(1, 0)] * 5
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(6, rel=1e-3)


@pytest.mark.parametrize(("trainer_names", "expected_change"), [("ab", 1 / 2), ("abcdef", 1 / 6)])
def test_dormant_trainers_count_in_the_mean_of_the_steps(trainer_names, expected_change):
    swarm = create_swarm("")
    for name in "abcdef":
        add_peer(swarm, name, has_budget=True)
    assert_converges_to(swarm, 1.0)
    for name in trainer_names:
        submit_update(swarm, name, 1.0, as_step=True)
    assert_converges_to(swarm, 2.0)
    make_dormant(swarm, "cdef")
    swarm.run_rounds(1)
    receipt = submit_update(swarm, "a", 1.0, as_step=True)
    assert_converges_to(swarm, 2 + expected_change, "ab")
    assert swarm.devices["a"].get_receipt(receipt.update_id).scale / 6 == pytest.approx(expected_change)
