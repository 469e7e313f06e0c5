"""A few phones, or a new one, cannot take the model over, and a whole swarm trains at full speed. In the simulator."""

from functools import partial

import numpy as np
import pytest

from tests.protocol.support import add_peer
from tests.training.fleet import DENSE_DELTAS, MODEL_SIZE, PHONE_WEIGHT
from tests.training.simulated_peer import SimulatedThread, join_threads

JOB_STEP_COUNT = 10


def take_steps_together(fleet, names, step_count, step_size, **options):
    phones = [fleet.start_phone(name) for name in names]
    functions = [lambda phone=phone: phone.take_steps(step_count, step_size, **options) for phone in phones]
    join_threads(fleet.swarm, [SimulatedThread(fleet.swarm.scheduler, each) for each in functions])
    fleet.swarm.run_rounds(3)


@pytest.mark.parametrize("phone_count", [1, 2, 5, 12, 31])
def test_a_swarm_whose_trainers_are_all_online_moves_by_their_whole_mean(create_fleet, phone_count):
    fleet = create_fleet(phone_count=phone_count)
    take_steps_together(fleet, fleet.names, 10, 1.0)
    fleet.check_model(10)


def test_step_weights_that_grow_together_without_an_announcement_give_the_mean(create_fleet):
    """W216."""
    fleet = create_fleet(phone_count=3)
    for index, name in enumerate(fleet.names, start=1):
        delta = {"w": np.full(MODEL_SIZE, index)}
        fleet.swarm.submit_update(name, delta, as_step=True, step_weight=1000 * PHONE_WEIGHT * index)
    fleet.swarm.run_rounds(10)
    fleet.check_model(14 / 6)


def measure_harm(create_fleet, phone_count, cohorts):
    """Return how far `cohorts`, one after another, move a trained model toward their own data."""
    fleet = create_fleet(phone_count=phone_count)
    take_steps_together(fleet, fleet.names, 1, 0.0)
    fleet.suspend_peers(*fleet.names)

    def run_job(index):
        phone = fleet.start_phone(fleet.names[index])
        for _ in range(JOB_STEP_COUNT):
            phone.take_steps(1, 0.05 * (10 * (DENSE_DELTAS[0] + DENSE_DELTAS[1 + index]) - phone.model["w"]))

    for cohort in cohorts:
        join_threads(fleet.swarm, [SimulatedThread(fleet.swarm.scheduler, partial(run_job, each)) for each in cohort])
        fleet.suspend_peers(*(fleet.names[index] for index in cohort))
    fleet.check_model()
    return np.linalg.norm(fleet.get_estimate())


@pytest.mark.parametrize("phone_count", [5, 16])
def test_five_lone_jobs_do_no_more_harm_than_the_same_five_as_one_cohort(create_fleet, monkeypatch, phone_count):
    cohort_harm = measure_harm(create_fleet, phone_count, [range(5)])
    monkeypatch.undo()
    lone_harm = measure_harm(create_fleet, phone_count, [[index] for index in range(5)])
    assert 0 < lone_harm <= 1.02 * cohort_harm


def test_min_cohort_count_of_one_lets_a_lone_trainer_take_whole_steps(create_fleet):
    fleet = create_fleet(min_cohort_count=1)
    take_steps_together(fleet, fleet.names, 1, 1.0)
    fleet.suspend_peers(*fleet.names[1:])
    # A withdrawal that an owner has missed while it stopped leaves an announcement until that is stale.
    fleet.wait_until_stale()
    take_steps_together(fleet, fleet.names[:1], 5, 1.0)
    fleet.check_model(6)


def test_a_missed_withdrawal_shortens_only_the_first_step_of_a_lone_trainer(create_fleet):
    fleet = create_fleet(min_cohort_count=1)
    take_steps_together(fleet, fleet.names, 1, 1.0)
    for name in fleet.names[1:]:
        fleet.phones[name].trainer.close()
        fleet.suspend_peers(name)
    fleet.swarm.run_rounds(5)
    take_steps_together(fleet, fleet.names[:1], 5, 1.0)
    fleet.check_model()
    assert 5.49 < fleet.get_estimate().min() <= fleet.get_estimate().max() < 6.01


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_heavy_untrained_join_does_not_move_a_trained_model(create_fleet, is_cut_off):
    fleet, values = create_fleet(), []
    take_steps_together(fleet, fleet.names, 5, DENSE_DELTAS[0])
    trained = fleet.get_estimate()
    if is_cut_off:
        fleet.swarm.network.set_partition({"heavy0", "heavy1"})
    for name, seed_name in (("heavy0", "seed"), ("heavy1", "heavy0")):
        add_peer(fleet.swarm, name, -50.0, seeds=[seed_name], weight=1e6 * PHONE_WEIGHT)
    for index in range(120):
        if index == 40:
            fleet.swarm.network.heal()
        fleet.swarm.run_rounds(0.5)
        values += [np.abs(fleet.get_estimate(name) - trained).max() for name in ("seed", *fleet.names)]
    assert max(values) < 1e-9
    fleet.check_model(trained)
    take_steps_together(fleet, fleet.names, 5, DENSE_DELTAS[1])
    fleet.check_model(trained + 5 * DENSE_DELTAS[1])


def start_crowd(fleet, round_count):
    """Let two phones train, and then all others at once. Return the estimates of each half round from then on."""
    names, values = fleet.names[2:], []
    fleet.stop_phones(*names)
    fleet.swarm.run_rounds(10)
    threads = [fleet.start_phone(name).start_training(10, round_count + 3, rate=0.02) for name in fleet.names[:2]]
    fleet.swarm.run_rounds(3)

    def train_phone(name):
        phone = fleet.start_phone(name)
        while fleet.swarm.scheduler.now < end_time:
            phone.take_steps(1, 0.7 * (10 - phone.model["w"]))

    end_time = fleet.swarm.scheduler.now + round_count * fleet.swarm.period_s
    threads += [SimulatedThread(fleet.swarm.scheduler, lambda name=name: train_phone(name)) for name in names]
    for _ in range(2 * round_count):
        fleet.swarm.run_rounds(0.5)
        values.append(fleet.get_estimate())
    join_threads(fleet.swarm, threads)
    return np.array(values)


@pytest.mark.parametrize(("mixing", "phone_count"), [("auto", 62), ("pairs", 22)])
def test_many_trainers_that_start_at_once_beside_two_do_not_overshoot(create_fleet, phone_count):
    fleet = create_fleet(phone_count=phone_count)
    values = start_crowd(fleet, 15)
    assert values.max() <= 10.1
    fleet.swarm.run_rounds(5)
    assert fleet.get_estimate() == pytest.approx(10, rel=0.01)
    fleet.checker.check_estimate(fleet.swarm.devices["seed"])


def test_staggered_first_steps_give_the_mean_although_their_announcements_were_far_too_low(create_fleet):
    """W216."""
    fleet = create_fleet(phone_count=3)
    for index, name in enumerate(fleet.names, start=1):
        delta = {"w": np.full(MODEL_SIZE, index)}
        fleet.swarm.submit_update(name, delta, as_step=True, step_weight=1000 * PHONE_WEIGHT)
        fleet.swarm.run_rounds(2)
    fleet.swarm.run_rounds(5)
    fleet.check_model(2)
