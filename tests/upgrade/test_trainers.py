"""A fleet of trainers that upgrades over several nights never moves back to an older model."""

import itertools
import random

import numpy as np
import pytest

from pushsum.accounts.branches import Branch, Progress
from pushsum.base.saved_clock import SavedClock
from pushsum.upgrade.old_branch import OldSide, Recency, build_branch_record
from pushsum.upgrade.state import Training
from tests.upgrade.support import UpgradedSwarm, list_fixture_names, load_fixture

TRAINER_NAMES = list_fixture_names("trainers")
# The tensor "w", which every step raises, lies between two tensors of markers.
_TRAINED = slice(64, -64)
# Two directories that stopped together differ by their rounding.
_AGREEMENT = 0.01


def measure_training(values):
    return float(np.mean(np.asarray(values)[_TRAINED]))


def create_step(size, value):
    step = np.zeros(size)
    step[_TRAINED] = value
    return step


@pytest.mark.parametrize("name", TRAINER_NAMES)
@pytest.mark.parametrize("order", ["abcdef", "fedcba", "dfaebc", "ecfdab"])
def test_no_estimate_moves_back_in_any_order_of_upgrades(name, order):
    disks, expected = load_fixture(name)
    old_levels = {each: measure_training(peer["estimate"]) for each, peer in expected["peers"].items()}
    assert old_levels["a"] > old_levels["d"] + 10 > old_levels["f"] + 20
    swarm, levels = UpgradedSwarm(stripe_count=2, mixing=expected["mixing"]), {}
    for each in order:
        swarm.start_peer(each, disks[each])
        levels[each] = old_levels[each]
        for _ in range(80):
            swarm.run_rounds(0.1)
            for running_name, previous_level in levels.items():
                levels[running_name] = measure_training(swarm.read_estimate(running_name)[0])
                assert levels[running_name] >= previous_level - _AGREEMENT * abs(previous_level)
        assert min(levels.values()) == pytest.approx(max(old_levels[key] for key in levels), rel=_AGREEMENT)
    estimates = [swarm.read_estimate(each) for each in order]
    assert all(is_current and np.array_equal(values, estimates[0][0]) for values, is_current in estimates)
    assert {device.get_status().trainer_count for device in swarm.devices.values()} == {len(order)}
    assert swarm.audit_disks(disks.values()).is_balanced


def train(swarm, step_count, size):
    for _ in range(step_count):
        for name, device in swarm.devices.items():
            swarm.submit_update(name, create_step(size, 1.0), step_weight=device.get_status().joined_weight)
        swarm.run_rounds(3)


@pytest.mark.parametrize("name", TRAINER_NAMES)
def test_an_outdated_trainer_leaves_the_training_since_the_upgrade_unchanged(name):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(stripe_count=2, mixing=expected["mixing"])
    swarm.start_peers({each: disks[each] for each in "ab"})
    swarm.run_rounds(8)
    train(swarm, 3, len(expected["target"]))
    values, _ = swarm.read_estimate("a")
    assert measure_training(values) > measure_training(expected["peers"]["a"]["estimate"]) + 1
    swarm.start_peers({each: disks[each] for each in "cdef"})
    swarm.assert_converges_to(values, expected["joined_units"])


@pytest.mark.parametrize("name", TRAINER_NAMES)
@pytest.mark.parametrize(("step_count", "is_old_side_heavier"), [(1, True), (40, False)])
def test_training_on_both_releases_merges_by_the_steps_of_each(name, step_count, is_old_side_heavier):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(mixing=expected["mixing"])
    swarm.start_peers({each: disks[each] for each in "ef"})
    swarm.run_rounds(8)
    train(swarm, step_count, len(expected["target"]))
    new_level = measure_training(swarm.read_estimate("e")[0])
    old_level = measure_training(expected["peers"]["a"]["estimate"])
    swarm.start_peer("a", disks["a"])
    swarm.run_rounds(8)
    for each in "aef":
        fraction = (measure_training(swarm.read_estimate(each)[0]) - new_level) / (old_level - new_level)
        assert 0.5 < fraction < 1 if is_old_side_heavier else 0 < fraction < 0.5


@pytest.mark.parametrize("name", list_fixture_names("load", "suspended"))
def test_a_directory_that_only_averaged_installs_no_branch(name):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(mixing=expected["mixing"])
    swarm.start_peers(disks)
    assert swarm.run_rounds(20, lambda: all(each.get_status().is_current for each in swarm.list_running()))
    assert not any(each.get_status().has_trained for each in swarm.list_running())


def install_models(recencies):
    """Return the index of the model that remains after installing those of `recencies` in order."""
    progress = Progress({})
    for index, recency in recencies:
        values = np.full(3, float(index))
        if record := build_branch_record(progress, 0, values, OldSide(Training(0.0, SavedClock()), recency)):
            progress = progress.install_branch(Branch(record.header, values))
    (branch,) = progress.branches.values()
    return branch.values[0]


def test_the_distance_orders_models_before_the_round_unless_a_release_has_not_recorded_it():
    for order in itertools.permutations(enumerate([Recency(5, 900), Recency(6, 100), Recency(6, 101)])):
        assert install_models(order) == 2
    for order in itertools.permutations(enumerate([Recency(5, 100), Recency(0, 200)])):
        assert install_models(order) == 1
    for order in itertools.permutations(enumerate([Recency(0, 100), Recency(5, 200)])):
        assert install_models(order) == 1


def test_models_of_equal_recency_end_as_the_same_one_in_any_order():
    models = [(index, Recency(5, 100)) for index in range(6)]
    assert len({install_models(random.Random(seed).sample(models, 6)) for seed in range(20)}) == 1
