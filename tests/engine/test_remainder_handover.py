"""A leaver's rounding remainder counts, and no single neighbor learns from it which values its updates have changed."""

import random

import numpy as np
import pytest

from pushsum.codec.exact import round_to_grid
from pushsum.engine.remainder_handover import split_remainder
from pushsum.testing.simulator.swarm_checks import complete_handover, measure_worst_errors, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.handover import RemainderShare
from tests.protocol.faults import for_each_mixing, get_counters, record_messages
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_node, wait_until

SHAPE = (16, 128)


def create_updated_swarm(names, **settings):
    """Return a swarm in which "a" has published an update that is 100 times the model, and that update."""
    rng = np.random.default_rng(0)
    swarm = create_swarm(names, workload=FixedWorkload({"w": rng.normal(size=SHAPE)}), **settings)
    update = 100 * len(names) * rng.normal(size=SHAPE)
    swarm.submit_update("a", {"w": update})
    return swarm, update


def list_share_receivers(sent):
    return [receiver for _, receiver, _, message in sent if isinstance(find_body(message), RemainderShare)]


@for_each_mixing
@pytest.mark.parametrize("leaver_names", ["a", "abc"])
def test_the_error_stays_within_the_tolerance_when_a_leavers_update_is_cancelled(mixing, leaver_names):
    swarm, update = create_updated_swarm("abcde", mixing=mixing)
    wait_for_convergence(swarm)
    for name in leaver_names:
        complete_handover(swarm, name, is_permanent=True)
    swarm.submit_update("e", {"w": -update})
    wait_for_convergence(swarm)
    assert max(measure_worst_errors(swarm)) < 1e-3


@pytest.mark.parametrize(("names", "receiver_count"), [("abcd", 2), ("ab", 1)])
def test_the_shares_go_to_different_neighbors_or_count_as_exposed(names, receiver_count):
    swarm, _ = create_updated_swarm(names, stripe_count=1)
    wait_for_convergence(swarm)
    counters, sent = get_counters(swarm, "a"), record_messages(swarm)
    exposed_count = counters["exposed_uploads"]
    complete_handover(swarm, "a", is_permanent=True)
    assert len(set(list_share_receivers(sent))) == receiver_count
    assert counters["exposed_uploads"] - exposed_count == 2 - receiver_count


def test_with_hold_the_only_other_member_gets_one_share():
    swarm, update = create_updated_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    for name in "bc":
        swarm.submit_update(name, {"w": update})
    wait_for_convergence(swarm)
    complete_handover(swarm, "c", is_permanent=True)
    sent = record_messages(swarm)
    swarm.devices["a"].hand_over(is_permanent=True)
    swarm.run_rounds(10)
    assert list_share_receivers(sent) == ["b"]


def test_with_hold_a_leaver_waits_for_a_second_neighbor():
    swarm, update = create_updated_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    for name in "bc":
        swarm.submit_update(name, {"w": update})
    wait_for_convergence(swarm)
    complete_handover(swarm, "c", is_permanent=False)
    sent = record_messages(swarm)
    swarm.devices["a"].hand_over(is_permanent=True)
    assert not swarm.run_rounds(5, lambda: "a" not in swarm.devices)
    swarm.devices["c"].start()
    wait_until(swarm, lambda: "a" not in swarm.devices)
    assert list_share_receivers(sent) == ["b", "c"]


def test_a_share_whose_receiver_has_stopped_goes_to_another():
    swarm, update = create_updated_swarm("abcde")
    wait_for_convergence(swarm)
    sent = record_messages(swarm)
    swarm.devices["a"].hand_over(is_permanent=True)
    wait_until(swarm, lambda: list_share_receivers(sent))
    swarm.destroy_disk(list_share_receivers(sent)[0])
    wait_until(swarm, lambda: "a" not in swarm.devices)
    swarm.submit_update(min(swarm.devices), {"w": -update})
    wait_for_convergence(swarm)
    assert max(measure_worst_errors(swarm)) < 1e-3


@pytest.mark.parametrize("seed", range(4))
def test_a_leaver_waits_one_timeout_for_a_vanished_receiver_that_had_timed_out_before(seed):
    swarm, _ = create_updated_swarm("ab", seed=seed)
    add_peer(swarm, "c", is_dial_only=True)
    wait_for_convergence(swarm)
    connections, contact_id = get_node(swarm, "a").overlay.connections, swarm.devices["c"].state.replica.peer_id
    swarm.network.set_partition({"c"})
    wait_until(swarm, lambda: connections.get_by_peer_id(contact_id) is None)
    swarm.network.heal()
    wait_until(swarm, lambda: get_node(swarm, "a").engine.online_peer_count == 3)
    swarm.run_rounds(0.1)
    swarm.network.set_partition({"c"})
    swarm.devices["a"].hand_over(is_permanent=True)
    wait_until(swarm, lambda: "a" not in swarm.devices, max_rounds=4)


def test_each_share_is_uniform_whether_or_not_a_value_has_changed():
    size, rng = 120_000, random.Random(0)
    values = np.repeat([0.0, 0.1, 0.5], size // 3)
    remainder = values - round_to_grid(values, (0, size), np.ones(1), rng)
    shares = split_remainder(remainder, (0, size), rng)
    assert np.abs(sum(shares) - remainder).max() <= 2**-9
    for part in np.reshape(shares, (6, -1)):
        counts, _ = np.histogram(part, 8, (-0.5, 0.5))
        assert counts / len(part) == pytest.approx(1 / 8, abs=0.012)
