"""A step waits for a full masked batch, and its trainer's progress stays local meanwhile. In the simulator."""

import pytest

from pushsum.base.phases import Throttle
from tests.protocol.faults import ignore_step_offers
from tests.training.fleet import STALENESS_LIMIT_ROUNDS
from tests.training.simulated_peer import SimulatedThread, join_threads, sleep_rounds

# Pairs have no masks.
pytestmark = pytest.mark.parametrize("mixing", ["auto"])
MIN_AGGREGATION_COUNT = 8


def register_trainers(fleet):
    """Let every phone take a step, so that the swarm knows its trainers."""
    fleet.train_together(fleet.names, 0, 1)
    fleet.swarm.run_rounds(3)
    fleet.checker.batch_sizes.clear()


def assert_no_step_is_exposed(fleet):
    assert min(fleet.checker.batch_sizes) >= MIN_AGGREGATION_COUNT


@pytest.mark.parametrize("seed", range(2))
def test_no_step_is_exposed_while_32_trainers_suspend_one_by_one_and_return(create_fleet, seed):
    fleet = create_fleet(phone_count=32, seed=seed)
    register_trainers(fleet)
    swarm = fleet.swarm

    def train_and_suspend(index, name):
        sleep_rounds(swarm, 0.4 * index * (name not in fleet.phones))
        phone, end_time = fleet.start_phone(name), swarm.scheduler.now + (4 + 0.3 * index) * swarm.period_s
        swarm.scheduler.call_at(end_time, phone.trainer.interrupt)
        while not phone.trainer.is_interrupted:
            phone.take_steps(1, 0.01)
        phone.model["w"] += 0.01
        phone.trainer.suspend(2 * swarm.period_s)
        fleet.stop_phones(name)

    for _ in range(2):
        functions = [lambda each=each: train_and_suspend(*each) for each in enumerate(fleet.names)]
        join_threads(swarm, [SimulatedThread(swarm.scheduler, each) for each in functions])
        swarm.run_rounds(5)
    assert_no_step_is_exposed(fleet)
    fleet.checker.check_estimate(swarm.devices["seed"])


@pytest.mark.parametrize("phone_count", [8, 32])
def test_no_step_is_exposed_between_the_bursts_of_budgets(create_fleet, phone_count):
    fleet = create_fleet(phone_count=phone_count, has_budgets=True)
    register_trainers(fleet)
    swarm = fleet.swarm
    threads = [phone.start_training(10, 20, rate=0.05) for phone in fleet.phones.values()]
    for round_index in range(25):
        for index, name in enumerate(fleet.names):
            is_throttled = round_index < 20 and (round_index + index % 4) % 10 >= 6
            swarm.devices[name].set_throttle(Throttle.HAND_OVER if is_throttled else Throttle.NONE)
        swarm.run_rounds(1)
    join_threads(swarm, threads)
    assert min(len(phone.updates) for phone in fleet.phones.values()) >= 2
    assert_no_step_is_exposed(fleet)


@pytest.mark.parametrize("have_others_withdrawn", [True, False])
def test_progress_behind_a_step_that_waits_for_a_batch_stays_local_and_is_not_lost(create_fleet, have_others_withdrawn):
    fleet = create_fleet(phone_count=32)
    register_trainers(fleet)
    for name in fleet.names[1:] * have_others_withdrawn:
        fleet.phones[name].trainer.close()
    fleet.suspend_peers(*fleet.names[1:])
    phone = fleet.start_phone("phone0")
    phone.take_steps(1 + 3 * STALENESS_LIMIT_ROUNDS, 0.1)
    assert len(phone.updates) == 1 and not fleet.get_estimate().any()
    assert phone.model["w"] == pytest.approx(0.05 + 0.1 * 3 * STALENESS_LIMIT_ROUNDS)
    fleet.stop_phones("phone0")
    phone = fleet.start_phone("phone0")
    assert phone.model["w"] == pytest.approx(0.1 * 3 * STALENESS_LIMIT_ROUNDS)
    for name in fleet.names[1:12]:
        fleet.start_phone(name)
    thread = SimulatedThread(fleet.swarm.scheduler, lambda: phone.take_steps(3, 0.0))
    # Steps of zeros fill no batch. These add at most 1e-5 to the estimate.
    fleet.train_together(fleet.names[1:12], 1, 10, rate=1e-6)
    join_threads(fleet.swarm, [thread])
    assert not phone.trainer.counters["stale_updates"]
    # The first step, and the mean of the deferred ones, each in cohorts that are padded to `min_cohort_count`.
    # A peer's suspend withdraws no announcement, so all 32 may otherwise still save a step from that base.
    divisor = fleet.swarm.config.settings.min_cohort_count if have_others_withdrawn else 32
    assert fleet.get_estimate() == pytest.approx(2 * 0.1 / divisor, rel=0.02)
    assert_no_step_is_exposed(fleet)


@pytest.fixture
def held_fleet(create_fleet):
    """Eight trainers whose steps all wait for each other."""
    fleet = create_fleet(phone_count=8, small_batch_policy="hold", staleness_limit_rounds=40)
    register_trainers(fleet)
    return fleet


@pytest.mark.parametrize("duration_rounds", [0.1, 0.6])
def test_a_fast_trainer_waits_for_slow_members(held_fleet, duration_rounds):
    fleet, phone = held_fleet, held_fleet.start_phone("phone0")
    for name in fleet.names[1:]:
        fleet.phones[name].start_training(1, 60, duration_rounds=12)
    phone.take_steps(4, 0.1, duration_rounds)
    assert +phone.trainer.counters == {"updates": 4}
    assert_no_step_is_exposed(fleet)


@pytest.mark.parametrize(("have_others_stopped", "max_round_count"), [(False, 36), (True, 7)])
def test_the_wait_for_a_batch_is_bounded(held_fleet, have_others_stopped, max_round_count):
    swarm, phone = held_fleet.swarm, held_fleet.start_phone("phone0", overlap_threshold_rounds=0.3)
    start_time = swarm.scheduler.now
    for name in ["seed", *held_fleet.names[1:]] * have_others_stopped:
        swarm.devices[name].stop()
    phone.take_steps(1, 0.1)
    assert phone.trainer.counters["mix_timeouts"] == (not have_others_stopped)
    assert swarm.scheduler.now - start_time < max_round_count * swarm.period_s


def test_suspend_does_not_extend_its_wait_for_a_batch(held_fleet, monkeypatch):
    swarm, phone, timeouts_s = held_fleet.swarm, held_fleet.start_phone("phone0"), []
    monkeypatch.setattr(phone.trainer.peer, "suspend", timeouts_s.append)
    phone.take_steps(1, 0.1, duration_rounds=0.6)
    phone.model["w"] += 0.1
    assert not phone.trainer.suspend(8 * swarm.period_s)
    assert timeouts_s[0] > 3.5 * swarm.period_s


@pytest.mark.parametrize("round_count", [12, 4])
def test_trainers_whose_steps_lack_different_stripes_fill_a_batch(create_fleet, monkeypatch, round_count):
    """Each stripe has two offers and needs three. `round_count` is the length of a run."""
    fleet = create_fleet(phone_count=5, small_batch_policy="hold", min_aggregation_count=3)
    swarm, ignored = fleet.swarm, ignore_step_offers(monkeypatch)
    first_names, shared_name, second_names = fleet.names[:2], fleet.names[2], fleet.names[3:]
    for ignored_index, names in ((1, [*first_names, shared_name]), (0, second_names)):
        ignored.add(ignored_index)
        for name in names:
            fleet.phones[name].take_steps(1)
        swarm.run_rounds(6)
        fleet.stop_phones(*names)
        swarm.run_rounds(6)
        ignored.clear()
        if shared_name in names:
            fleet.start_phone(shared_name)
    fleet.stop_phones()
    names = first_names + second_names
    assert [sum(len(log.entries) for log in swarm.devices[name].state.replica.step_logs) for name in names] == [1] * 4
    for _ in range(12 // round_count):
        phones = [fleet.start_phone(name) for name in names]
        threads = [phone.start_training(10, round_count) for phone in phones]
        swarm.run_rounds(round_count)
        for phone in phones:
            phone.trainer.interrupt()
        join_threads(swarm, threads)
        published_indexes = [swarm.devices[name].get_status().mixed_update_index for name in names]
        fleet.stop_phones()
    assert min(published_indexes) >= 2
    assert min(fleet.checker.batch_sizes) >= 3
