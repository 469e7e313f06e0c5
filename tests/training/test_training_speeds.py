"""Trainers that save updates at different rates, in the simulator."""

from itertools import pairwise

import numpy as np
import pytest

from tests.protocol.support import add_peer
from tests.training.simulated_peer import Phone, SimulatedThread, create_swarm, join_threads, sleep_rounds

NAMES, WEIGHTS, OPTIMA = "abc", (1, 2, 3), (-30, 0, 30)


@pytest.mark.parametrize("periods", [(1, 1, 1), (2, 1, 1), (1, 1, 2)])
def test_a_trainer_counts_by_its_weight_times_its_update_rate(monkeypatch, mixing, periods):
    swarm = create_swarm("a", mixing=mixing)
    for name, weight in zip(NAMES[1:], WEIGHTS[1:], strict=True):
        add_peer(swarm, name, 1.0, seeds=["a"], weight=weight)
    swarm.run_rounds(10)
    phones, values = [Phone(monkeypatch, swarm, name) for name in NAMES], []
    for index in range(60):
        for phone, optimum, period in zip(phones, OPTIMA, periods, strict=True):
            if index % period == 0:
                phone.take_steps(1, 0.05 * (optimum - phone.model["w"]))
                values.append(phone.trainer.mixed_estimate.tensors["w"][0])
    expected = np.average(OPTIMA, weights=np.divide(WEIGHTS, periods))
    assert np.mean(values[-30:]) == pytest.approx(expected, abs=4)


def count_updates(fleet, names, round_count, **options):
    """Return the fewest updates that one of the phones `names` saves in `round_count` rounds of training."""
    threads = [fleet.phones[name].start_training(10, round_count + 5, **options) for name in names]
    fleet.swarm.run_rounds(5)
    initial_counts = {name: len(fleet.phones[name].updates) for name in names}
    fleet.swarm.run_rounds(round_count)
    update_count = min(len(fleet.phones[name].updates) - count for name, count in initial_counts.items())
    join_threads(fleet.swarm, threads)
    return update_count


@pytest.mark.parametrize("mixing", ["auto"])
@pytest.mark.parametrize(
    ("phone_count", "trainer_count", "duration_rounds"),
    [*((*counts, each) for counts in [(3, 3), (12, 3), (12, 12)] for each in (0.05, 0.25, 0.6, 0.95)), (33, 33, 0.25)],
)
def test_fast_trainers_make_an_update_each_round(create_fleet, phone_count, trainer_count, duration_rounds):
    fleet = create_fleet(phone_count=phone_count)
    assert 19 <= count_updates(fleet, fleet.names[:trainer_count], 20, duration_rounds=duration_rounds) <= 21


@pytest.mark.parametrize("mixing", ["auto"])
@pytest.mark.parametrize("phone_count", [12, 33])
@pytest.mark.parametrize("fault", ["slow link", "crash loop"])
def test_one_faulty_phone_delays_nobody_else(create_fleet, phone_count, fault):
    fleet = create_fleet(phone_count=phone_count, slow_names=["phone0"] * (fault == "slow link"))
    swarm, device = fleet.swarm, fleet.swarm.devices["phone0"]

    def crash_repeatedly():
        for index in range(20):
            fleet.start_phone("phone0").model["w"] += 0.01
            fleet.phones["phone0"].trainer.interrupt()
            fleet.phones["phone0"].trainer.synchronize()
            sleep_rounds(swarm, 0.2 + 0.15 * (index % 7))
            device.stop(is_power_lost=bool(index % 2))
            sleep_rounds(swarm, 0.5)

    if fault == "slow link":
        # An upload then takes several rounds.
        swarm.network.hosts["phone0"].bytes_per_s = 200
        thread = fleet.phones["phone0"].start_training(10, 25, duration_rounds=1)
    else:
        thread = SimulatedThread(swarm.scheduler, crash_repeatedly)
    assert count_updates(fleet, fleet.names[1:], 20) >= 19
    join_threads(swarm, [thread])


# The mixed durations in pairs take 3 minutes of simulation.
@pytest.mark.timeout(900)
@pytest.mark.parametrize("rate", [0.3, 0.7])
@pytest.mark.parametrize("durations_rounds", [(1,), (3,), (10,), (1, 3, 10)])
def test_staggered_trainers_converge_without_oscillation(create_fleet, durations_rounds, rate):
    fleet, errors = create_fleet(phone_count=9, staleness_limit_rounds=40), []
    period_rounds, threads = max(durations_rounds), []
    for index, phone in enumerate(fleet.phones.values()):
        duration_rounds = durations_rounds[index % len(durations_rounds)]
        options = {"rate": rate, "duration_rounds": duration_rounds, "delay_rounds": index / 9 * duration_rounds}
        threads.append(phone.start_training(10, 20 * period_rounds, **options))
    for _ in range(20 * period_rounds):
        fleet.swarm.run_rounds(1)
        errors.append(np.abs(fleet.get_estimate() - 10).max())
    join_threads(fleet.swarm, threads)
    peaks = np.reshape(errors, (4, -1)).max(axis=1)
    assert peaks[0] <= 10 and peaks[-1] < 0.1
    assert all(later <= max(earlier / 2, 0.01) for earlier, later in pairwise(peaks))
    assert not any(phone.trainer.counters["stale_updates"] for phone in fleet.phones.values())
    fleet.swarm.run_rounds(5)
    fleet.check_model()


@pytest.mark.parametrize("mixing", ["auto"])
@pytest.mark.parametrize(("fast_count", "slow_count"), [(8, 1), (20, 3)])
def test_a_few_slow_trainers_publish_in_full_batches_and_delay_no_fast_one(create_fleet, fast_count, slow_count):
    slow_names = [f"phone{index}" for index in range(slow_count)]
    fleet = create_fleet(phone_count=fast_count + slow_count, slow_names=slow_names, small_batch_policy="hold")
    for name in slow_names:
        fleet.swarm.network.hosts[name].bytes_per_s = 900
    threads = [fleet.phones[name].start_training(10, 25, duration_rounds=3) for name in slow_names]
    assert count_updates(fleet, fleet.names[slow_count:], 20) >= 19
    join_threads(fleet.swarm, threads)
    scales = [[scale for name, _, scale in fleet.list_steps() if name == each] for each in slow_names]
    assert all(len(each) >= 2 and all(each[:-1]) for each in scales)
    assert not any(phone.trainer.counters["stale_updates"] for phone in fleet.phones.values())
    assert min(fleet.checker.batch_sizes) >= 8
    fleet.checker.check_estimate(fleet.swarm.devices["seed"])
