"""Many peers start at once with equal models, which then cost no upload, no download and no rounding."""

import numpy as np
import pytest

from pushsum.accounts.joins import Join, JoinMap, pack_joins
from pushsum.base import tuning
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.messages.reports import JoinList
from pushsum.wire.packed_offers import decode_offers
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    get_node,
    list_owners,
    submit_update,
    sum_counter,
    wait_until,
)

# Each stripe is too large to be inline, so a peer that has it downloads nothing.
MODEL = {"w": np.random.default_rng(0).standard_normal(2**16, np.float32)}


def start_peers(swarm, prefix, count):
    """Start `count` peers that all have seeds, so that none of them is ever alone."""
    names = [f"{prefix}{index}" for index in range(count)]
    for index, name in enumerate(names):
        swarm.add_host(name, [names[index - 1], names[index // 2 - 1]])
    for name in names:
        swarm.add_peer(name)
    return names


def count_bytes(swarm, kind):
    return sum(host.counters[f"{kind}_bytes"] for host in swarm.network.hosts.values())


def assert_model_is_shared(swarm):
    wait_for_convergence(swarm)
    for device in swarm.list_running():
        assert np.array_equal(device.get_estimate().tensors["w"], MODEL["w"])
        assert not any(len(each.compute_total().model_mass) for each in device.state.replica.accounts)
    assert count_bytes(swarm, "block") < MODEL["w"].nbytes


@pytest.mark.parametrize("seed", range(3))
def test_peers_that_start_at_once_share_their_model(seed):
    swarm = create_swarm("", workload=FixedWorkload(MODEL))
    swarm.rng.seed(seed)
    start_peers(swarm, "a", 24)
    assert_model_is_shared(swarm)


@pytest.mark.parametrize("seed", range(3))
def test_swarms_that_meet_while_they_collect_their_joins_share_their_model(seed):
    swarm = create_swarm("", workload=FixedWorkload(MODEL))
    swarm.rng.seed(seed)
    groups = [start_peers(swarm, prefix, 10) for prefix in "abc"]
    states = [each.state.replica for each in swarm.list_running()]
    wait_until(swarm, lambda: any(entry.slots for each in states for entry in each.logs[0].entries))
    add_peer(swarm, "bridge", None, seeds=[names[0] for names in groups])
    assert_model_is_shared(swarm)
    assert sum_counter(swarm, "accounts_opened") > swarm.config.stripe_count


def test_a_join_shares_the_model_of_a_silent_owner():
    swarm = create_swarm("abcdef", workload=FixedWorkload(MODEL), stripe_count=1)
    swarm.devices[list_owners(swarm)[0]].stop()
    wait_until(swarm, lambda: list_owners(swarm))
    add_peer(swarm, "late", None)
    assert_model_is_shared(swarm)


def test_no_account_of_a_mass_start_with_different_models_has_an_unrounded_one():
    models = [{"w": MODEL["w"] + index} for index in range(24)]
    swarm = create_swarm("", workload=FixedWorkload(*models))
    start_peers(swarm, "a", 24)
    wait_for_convergence(swarm)
    assert not any(each.compute_total().shared_model for each in swarm.devices["a0"].state.replica.accounts)


def test_a_crowded_founder_passes_on_its_stripes_and_closes_its_idle_connections():
    swarm = create_swarm(["founder"], workload=FixedWorkload({"w": np.ones(64)}), stripe_count=3)
    for index in range(100):
        add_peer(swarm, f"peer{index}", None, seeds=["founder"])
    swarm.run_rounds(2)
    assert "founder" not in list_owners(swarm)
    swarm.run_rounds(4)
    statuses = [each.get_status() for each in swarm.list_running()]
    assert all(each.is_current and each.member_count == 101 for each in statuses)
    assert max(each.owned_stripe_count for each in statuses) == 1
    assert max(each.connection_count for each in statuses) <= tuning.CROWDED_CONNECTION_COUNT
    assert sum_counter(swarm, "accounts_opened") == 3


def test_the_authors_of_a_long_collection_do_not_repeat_their_offers():
    swarm, offered_ids = create_swarm("abcdefghij", stripe_count=1, marker_count=32), []
    released_at = swarm.scheduler.now + 2.5 * swarm.period_s

    def watch_message(sender, receiver, message):
        if isinstance(message, OfferList):
            offered_ids.extend(offer.author.peer_id for offer, hop_count in decode_offers(message) if not hop_count)
        return None if isinstance(find_body(message), MassRequest) and swarm.scheduler.now < released_at else message

    swarm.network.intercept = watch_message
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
    swarm.run_rounds(2.5)
    assert len(offered_ids) == len(set(offered_ids)) == 9
    assert_converges_to(swarm, 2.0)


def measure_flood_copies(seed):
    """Return how often a flood of joins crosses each link, in the topology of `seed`."""
    swarm, sent_sizes = create_swarm("", workload=FixedWorkload({"w": np.ones(8)}), stripe_count=1), []
    swarm.rng.seed(seed)
    names = start_peers(swarm, "a", 24)
    wait_for_convergence(swarm)
    swarm.network.on_send = lambda _, message, size: sent_sizes.append(size * isinstance(message, JoinList))
    joins = {key: Join(1, version=1) for key in range(3000)}
    swarm.devices[names[0]].call(lambda core, _: core.node.engine.merge_joins(joins))
    swarm.run_rounds(2)
    assert all(len(each.state.replica.joins) == 24 + 3000 for each in swarm.list_running())
    link_count = sum(each.is_linked for name in names for each in get_node(swarm, name).overlay.connections) // 2
    return sum(sent_sizes) / (link_count * len(pack_joins(JoinMap.from_mapping(joins))))


def test_many_joins_reach_every_peer_at_a_few_copies_each():
    # Without its record of the senders, the flood crosses each link 1.8 times. Single topologies give 1.1 to 1.7.
    assert np.mean([measure_flood_copies(seed) for seed in range(4)]) < 1.55
