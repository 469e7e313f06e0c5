"""Rebases on estimates that have been averaged with less trained ones."""

import random

import numpy as np
import pytest

from tests.training.night_search import MODEL_SIZE, STALENESS_LIMIT_ROUNDS, Fleet
from tests.training.test_rebase import start_phones, train_without

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def test_a_rebase_omits_the_pull_of_a_briefly_absent_phone(monkeypatch, mixing):
    fleet, (first_delta, second_delta) = Fleet(monkeypatch, mixing, phone_count=3), np.eye(MODEL_SIZE)[:2]
    fleet.stop_phones("phone1")
    fleet.swarm.run_rounds(3)
    fleet.phones["phone2"].take_steps(3, first_delta)
    fleet.swarm.run_rounds(10)
    fleet.stop_phones("phone0")
    start_phones(fleet, ["phone1"])
    fleet.phones["phone2"].take_steps(10, second_delta)
    start_phones(fleet, ["phone0"])
    assert fleet.compute_average()[0] == pytest.approx(fleet.compute_step_average()[0], rel=0.01)


def test_a_rebase_follows_training_back_toward_the_first_estimate(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing, phone_count=3)
    fleet.phones["phone2"].take_steps(10, 3.0)
    fleet.wait_until_stale()
    newest = train_without(fleet, "phone0", step_size=-1.0)
    start_phones(fleet, ["phone0"])
    assert fleet.compute_average() == pytest.approx(newest, rel=0.02)


@pytest.mark.parametrize("seed", range(4))
def test_absences_during_continuous_training_erase_no_step(monkeypatch, mixing, seed):
    fleet, rng = Fleet(monkeypatch, mixing, phone_count=5, seed=2 * seed), random.Random(seed)
    swarm, return_times = fleet.swarm, {}
    for delta in np.eye(MODEL_SIZE):
        fleet.phones[rng.choice(list(fleet.phones))].take_steps(1, delta)
        if len(fleet.phones) > 1 and rng.random() < 0.2:
            fleet.stop_phones(name := rng.choice(list(fleet.phones)))
            return_times[name] = swarm.scheduler.now + rng.uniform(0.5, 1.5) * STALENESS_LIMIT_ROUNDS * swarm.period_s
        for name in [name for name, each in return_times.items() if each < swarm.scheduler.now]:
            del return_times[name]
            fleet.start_phone(name)
    start_phones(fleet, return_times)
    assert (fleet.compute_average() >= 0.99 * fleet.compute_step_average() - 1e-6).all()


@pytest.mark.parametrize("order", [1, -1])
def test_a_rebase_keeps_the_training_of_a_side_that_stopped_before_the_heal(monkeypatch, mixing, order):
    fleet, (first_delta, second_delta) = Fleet(monkeypatch, mixing), np.eye(MODEL_SIZE)[:2]
    names = fleet.names[:2]
    fleet.swarm.network.set_partition(set(names))
    fleet.swarm.run_rounds(8)
    fleet.phones["phone0"].take_steps(3, first_delta)
    fleet.swarm.run_rounds(15)
    newest = train_without(fleet, *names, step_size=second_delta)
    fleet.swarm.network.heal()
    for name in names[::order]:
        start_phones(fleet, [name])
    assert fleet.compute_average()[0] >= 0.99 * fleet.compute_step_average()[0] > 0
    # Half of the weight rebases by the lead, which is shorter than the other side's training by its own 3 steps.
    assert fleet.compute_average()[1] >= newest[1] - 3 / 2
