"""Many peers start at once with equal models, which then cost no upload, no download and no rounding."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, list_owners, sum_counter, wait_until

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
