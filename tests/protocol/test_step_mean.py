"""One step of each training peer moves the estimate by their weighted mean, in any number of groups."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from pushsum.errors import ProtocolError
from pushsum.mixing.owner.step_census import StepCensus
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.configuration import GROUP_ID_BIT_COUNT
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update

NAMES = "abcdefghijkl"


def create_groups(group_size, **settings):
    swarm = create_swarm(NAMES, group_size=group_size, **settings)
    swarm.run_rounds(10)
    assert len({device.get_status().group_id for device in swarm.devices.values()}) > 1
    return swarm


def submit_step(swarm, name, step_weight=1.0):
    """Save a step of zero, and return the factor with which it moves the target."""
    device = swarm.devices[name]
    update_id = f"step{device.state.receipts.count}"
    delta = device.history.client.updates[update_id] = np.zeros(swarm.schema.size)
    options = {"as_step": True, "step_weight": step_weight}
    receipt = device.call(lambda core, now: core.submit_update(delta, update_id, now, **options))
    return receipt.scale / len(swarm.devices)


@pytest.mark.parametrize("group_size", [4, 8])
def test_the_only_trainer_moves_all_groups_by_its_step(group_size):
    swarm = create_groups(group_size)
    submit_update(swarm, "a", 0.0, as_step=True)
    swarm.run_rounds(8)
    submit_update(swarm, "a", 1.0, as_step=True)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("group_size", [4, 8])
def test_step_weights_count_across_groups(group_size):
    swarm, weights = create_groups(group_size), dict.fromkeys(NAMES, 1.0) | {"a": 1000.0}
    for _ in range(2):
        factors = [submit_step(swarm, name, weight) for name, weight in weights.items()]
        swarm.run_rounds(8)
    assert factors == pytest.approx([weight / 1011 for weight in weights.values()])


def test_peers_that_start_or_resume_together_move_the_estimate_by_their_mean_in_every_round():
    swarm = create_groups(4, staleness_limit_rounds=12)
    for _ in range(2):
        for _ in range(8):
            assert [submit_step(swarm, name) for name in NAMES] == pytest.approx([1 / 12] * 12)
            swarm.run_rounds(1)
        swarm.run_rounds(20)


def test_a_group_that_is_cut_off_stops_scaling_steps_to_the_other_groups():
    swarm = create_groups(8)
    submit_step(swarm, "a")
    swarm.run_rounds(8)
    group_id = swarm.devices["a"].get_status().group_id
    members = [name for name in NAMES if swarm.devices[name].get_status().group_id == group_id]
    swarm.network.set_partition(members)
    swarm.run_rounds(4)
    assert submit_step(swarm, "a") == pytest.approx(len(members) / 12)


@pytest.mark.parametrize("group_size", [4, 48])
def test_idle_peers_do_not_divide_a_step_after_a_pause(group_size):
    swarm = create_swarm(NAMES, group_size=group_size, staleness_limit_rounds=12)
    submit_step(swarm, "a")
    for _ in range(2):
        swarm.run_rounds(16)
        assert submit_step(swarm, "a") == pytest.approx(1)


@pytest.mark.parametrize("has_group", [True, False])
def test_grown_step_weights_count_after_all_peers_have_restarted(has_group):
    swarm = create_swarm("abcdef")
    for _ in range(2):
        for name in swarm.devices:
            submit_step(swarm, name, 100.0)
        swarm.run_rounds(3)
    for name in swarm.devices:
        restart_peer(swarm, name)
    if has_group:
        wait_for_convergence(swarm)
    assert [submit_step(swarm, name, 100.0) for name in swarm.devices] == pytest.approx([1 / 6] * 6)


@pytest.mark.parametrize("start_phase", [0.1, 0.6])
def test_last_steps_before_suspends_move_the_estimate_by_their_mean(start_phase):
    swarm, names, factors = create_swarm("abcdefgh"), "cdefgh", []
    for name in names:
        submit_step(swarm, name)
    swarm.run_rounds(3 + start_phase)
    for name in names:
        factors.append(submit_step(swarm, name))
        swarm.devices[name].hand_over(3 * swarm.period_s, is_permanent=False)
        swarm.run_rounds(0.15)
    assert factors == pytest.approx([1 / 6] * 6)


@pytest.mark.parametrize("has_last_step", [False, True])
def test_peers_that_have_suspended_do_not_divide_the_next_step(has_last_step):
    swarm = create_swarm("abcd")
    swarm.run_rounds(0.2)
    for name in swarm.devices:
        submit_step(swarm, name)
    swarm.run_rounds(0 if has_last_step else 3)
    for name in "cd":
        swarm.devices[name].hand_over(3 * swarm.period_s, is_permanent=False)
    assert swarm.run_rounds(3, lambda: swarm.devices["a"].get_status().group_size == 2)
    assert submit_step(swarm, "a") == pytest.approx(1 / 2)


@pytest.mark.parametrize("group_size", [4, 8])
def test_the_weight_of_a_dissolved_group_counts_once_for_a_step(group_size):
    swarm, factors = create_groups(group_size), []
    submit_step(swarm, "a")
    swarm.run_rounds(8)
    group_ids = {name: device.get_status().group_id for name, device in swarm.devices.items()}
    dissolved_id = next(each for each in group_ids.values() if each != group_ids["a"])
    for name in (each for each in NAMES if group_ids[each] == dissolved_id):
        swarm.devices[name].hand_over(6 * swarm.period_s, is_permanent=False)
    for _ in range(32):
        factors.append(submit_step(swarm, "a"))
        swarm.run_rounds(0.5)
    assert max(factors) == pytest.approx(1)
    assert factors[-1] == pytest.approx(1)


@pytest.mark.xfail(reason="W216", strict=True, raises=AssertionError)
def test_step_weights_that_grow_together_without_an_announcement_give_the_mean():
    swarm = create_swarm("abcdef")
    assert sum(submit_step(swarm, name, 100.0) for name in swarm.devices) == pytest.approx(1)


@pytest.mark.xfail(reason="W27", strict=True)
def test_idle_peers_do_not_divide_the_first_step():
    assert submit_step(create_swarm("abcdef"), "a") == pytest.approx(1)


def test_the_census_of_a_large_swarm_counts_every_one_of_a_few_training_groups():
    census, rng = StepCensus(SimpleNamespace(now=9.0, swarm_time=9.0, period_s=1.0)), random.Random(0)
    for index in range(600):
        census.merge_table(np.array([rng.getrandbits(GROUP_ID_BIT_COUNT), 8, 32, 32, index < 5], float))
    totals = census.sum_other_groups(0)
    assert totals.training_weight == 5
    assert totals.weight == totals.saved_step_weight == pytest.approx(600 * 32, rel=0.35)


@pytest.mark.parametrize("table", [np.ones(4), np.full(5, np.nan), -np.ones(5), np.ones(5000)])
def test_an_invalid_census_is_refused(table):
    with pytest.raises(ProtocolError, match="step_census"):
        StepCensus(None).merge_table(table)
