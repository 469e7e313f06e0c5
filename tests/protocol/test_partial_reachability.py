"""Swarms in which some peers have no route to each other, but a common neighbor."""

import itertools
import random

import pytest

from pushsum.testing.simulator.topology import assign_address_families, block_random_pairs
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    submit_update,
    sum_counter,
    wait_for_delivery,
)


def create_hosts(count, nat_kinds=("none",), **options):
    """Return a swarm with no peers. Its first host is public, and all public hosts are seeds."""
    swarm = create_swarm("", stripe_count=6, marker_count=64, **options)
    kinds = dict(zip((f"host{index}" for index in range(count)), itertools.cycle(nat_kinds)))
    for name, kind in kinds.items():
        swarm.add_host(name, [each for each in kinds if kinds[each] == "none"], nat_kind=kind)
    return swarm


def average_early_updates(swarm):
    """Submit updates right after the start, and return the rounds to converge."""
    for name in swarm.hosts:
        add_peer(swarm, name)
    swarm.run_rounds(2)
    for index, name in enumerate(swarm.hosts):
        submit_update(swarm, name, 2.0 * index)
    return assert_converges_to(swarm, len(swarm.hosts))


def count_tunnels(swarm):
    return sum(device.get_status().relayed_connection_count for device in swarm.devices.values())


@pytest.mark.parametrize("nat_kinds", [("none",), ("none", "home", "none", "symmetric")])
@pytest.mark.parametrize("min_aggregation_count", [3, 8])
@pytest.mark.parametrize("round_period_s", [0.5, 10.0])
def test_two_address_families_converge_through_one_dual_stack_peer(nat_kinds, min_aggregation_count, round_period_s):
    swarm = create_hosts(9, nat_kinds, min_aggregation_count=min_aggregation_count, round_period_s=round_period_s)
    assign_address_families(swarm.network, random.Random(0), ["host0"])
    average_early_updates(swarm)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("min_aggregation_count", [3, 8])
def test_peers_converge_with_as_many_blocked_pairs_as_leave_common_neighbors(seed, min_aggregation_count):
    swarm = create_hosts(10, min_aggregation_count=min_aggregation_count, round_period_s=0.5, seed=seed)
    block_random_pairs(swarm.network, random.Random(seed), 1.0, swarm.hosts)
    average_early_updates(swarm)


@pytest.mark.parametrize("round_period_s", [0.5, 10.0])
@pytest.mark.parametrize(("peer_count", "min_aggregation_count"), [(5, 3), (8, 3), (8, 8)])
def test_a_line_of_peers_converges_through_chains_of_relays(peer_count, min_aggregation_count, round_period_s):
    swarm = create_hosts(peer_count, min_aggregation_count=min_aggregation_count, round_period_s=round_period_s)
    for first, second in itertools.combinations(range(peer_count), 2):
        swarm.network.set_pair_blocked(f"host{first}", f"host{second}", second > first + 1)
    average_early_updates(swarm)


def test_phones_converge_although_their_rendezvous_peers_are_blocked_for_each_other():
    swarm = create_hosts(6, ("none", "home", "home"))
    for index in (1, 2):
        swarm.network.set_pair_blocked("host0", f"host{index + 3}")
        for other_index in (3, 4, 5):
            swarm.network.set_pair_blocked(f"host{index}", f"host{other_index}")
    average_early_updates(swarm)


@pytest.mark.parametrize("kind", ["upload", "sum", "block"])
def test_a_share_settles_after_its_route_is_blocked_for_good(kind):
    swarm = create_swarm("abcdefghijkl", min_aggregation_count=3)
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
    swarm.network.set_pair_blocked(*wait_for_delivery(swarm, kind, is_lost=True))
    assert_converges_to(swarm, 2.0)


def test_a_blocked_address_is_dialed_rarely_and_replaces_the_tunnel_once_it_answers():
    swarm = create_hosts(3)
    swarm.network.set_pair_blocked("host1", "host2")
    average_early_updates(swarm)
    swarm.run_rounds(10)
    dial_count = sum_counter(swarm, "dials")
    swarm.run_rounds(20)
    assert count_tunnels(swarm) == 2
    assert sum_counter(swarm, "dials") - dial_count <= 2 * 20
    swarm.network.set_pair_blocked("host1", "host2", False)
    swarm.run_rounds(5)
    assert count_tunnels(swarm) == 0
