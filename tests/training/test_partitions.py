"""Two sides that have trained apart merge into their average, weighted by their steps. In the simulator."""

import pytest

from tests.protocol.support import add_peer
from tests.training.fleet import DENSE_DELTAS, SPARSE_DELTAS
from tests.training.simulated_peer import join_threads


def compute_merge(first, first_step_count, second, second_step_count):
    """Return the merge of the models `first` and `second`, whose steps since they split all have the same weight."""
    assert (first != second).any()
    return (first_step_count * first + second_step_count * second) / (first_step_count + second_step_count)


@pytest.mark.parametrize("names", [("phone0", "phone2"), ("phone0", "phone1", "phone2", "phone3", "phone4", "phone5")])
def test_training_to_one_optimum_on_both_sides_does_not_overshoot(create_fleet, names):
    fleet, values = create_fleet(phone_count=6), []
    fleet.phones["phone0"].take_steps(4, 0.0)
    fleet.swarm.network.set_partition(set(fleet.names[2:]))
    fleet.swarm.run_rounds(10)
    fleet.train_together(names, 10, 20, rate=0.65)
    fleet.swarm.network.heal()
    for _ in range(80):
        fleet.swarm.run_rounds(0.5)
        values += [fleet.get_estimate(name).max() for name in fleet.swarm.devices]
    assert max(values) <= 10.01
    fleet.check_model()
    assert fleet.get_estimate() == pytest.approx(10, rel=0.03)


def test_a_heal_while_both_sides_train_does_not_overshoot(create_fleet):
    fleet, values = create_fleet(phone_count=6), []
    fleet.swarm.network.set_partition(set(fleet.names[2:]))
    fleet.swarm.run_rounds(10)
    threads = [phone.start_training(10, 40, rate=0.3) for phone in fleet.phones.values()]
    fleet.swarm.run_rounds(5)
    fleet.swarm.network.heal()
    for _ in range(70):
        fleet.swarm.run_rounds(0.5)
        values += [fleet.get_estimate(name).max() for name in fleet.swarm.devices]
    join_threads(fleet.swarm, threads)
    fleet.swarm.run_rounds(5)
    assert max(values) <= 10.01
    fleet.check_model(10)


@pytest.mark.parametrize("later_step_count", [0, 6])
def test_a_returning_phone_does_not_change_the_merge_of_two_sides(create_fleet, later_step_count):
    fleet, (first_delta, second_delta) = create_fleet(), SPARSE_DELTAS[:2]
    fleet.swarm.network.set_partition({"phone0", "phone1"})
    fleet.swarm.run_rounds(6)
    fleet.phones["phone0"].take_steps(5, first_delta)
    fleet.phones["phone3"].take_steps(10, second_delta)
    fleet.train_without("phone2", step_size=0.3 * second_delta)
    fleet.phones["phone3"].take_steps(2, 0.3 * second_delta)
    fleet.swarm.run_rounds(10)
    first, second = fleet.get_estimate("phone0"), fleet.get_estimate("phone3")
    step_counts = [len(fleet.phones[name].updates) for name in ("phone0", "phone3")]
    fleet.swarm.network.heal()
    fleet.phones["phone0"].take_steps(later_step_count, 3 * first_delta)
    fleet.swarm.run_rounds(30)
    merged = fleet.get_estimate()
    if not later_step_count:
        assert merged == pytest.approx(compute_merge(first, step_counts[0], second, step_counts[1]))
    fleet.start_phones(["phone2"])
    fleet.check_model(merged)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("common_step_count", [0, 10])
@pytest.mark.parametrize(("delay_rounds", "step_count"), [(8, 3), (0, 1)])
@pytest.mark.parametrize(
    "deltas",
    [SPARSE_DELTAS, DENSE_DELTAS, (0.3 * DENSE_DELTAS[0] + DENSE_DELTAS[1], *DENSE_DELTAS[1:3])],
    ids=["sparse", "dense", "correlated"],
)
def test_a_side_that_stopped_before_the_heal_keeps_its_share(
    create_fleet, deltas, delay_rounds, step_count, common_step_count, order
):
    fleet = create_fleet()
    fleet.phones["phone2"].take_steps(common_step_count, 3 * deltas[2])
    fleet.swarm.run_rounds(10)
    names = fleet.names[:2]
    fleet.swarm.network.set_partition(set(names))
    fleet.swarm.run_rounds(delay_rounds)
    fleet.start_phone("phone0").take_steps(step_count, deltas[0])
    fleet.swarm.run_rounds(20)
    first = fleet.get_estimate("phone0")
    second = fleet.train_without(*names, step_size=deltas[1])
    fleet.swarm.network.heal()
    for name in names[::order]:
        fleet.start_phones([name])
    fleet.check_model(compute_merge(first, step_count, second, len(fleet.phones["phone3"].updates)))


@pytest.mark.parametrize("second_step_size", [0.9, 3])
def test_phones_that_trained_at_different_times_without_a_seed_are_merged(create_fleet, second_step_size):
    fleet, models = create_fleet(), []
    fleet.suspend_peers(*fleet.names)
    fleet.swarm.devices["seed"].stop()
    for names, delta in ((fleet.names[:2], DENSE_DELTAS[0]), (fleet.names[2:], second_step_size * DENSE_DELTAS[1])):
        fleet.start_phones(names)
        fleet.start_phone(names[-1]).take_steps(10, delta)
        fleet.swarm.run_rounds(12)
        models.append(fleet.get_estimate(names[-1]))
        fleet.stop_phones(*names)
    fleet.swarm.devices["seed"].start()
    fleet.start_phones(fleet.names[:2])
    fleet.start_phones(fleet.names[2:])
    fleet.check_model(compute_merge(models[0], 10, models[1], 10))


def test_a_late_adopter_keeps_its_side_of_the_training(create_fleet):
    fleet = create_fleet()
    first = fleet.train_without("phone0", "phone1", step_size=DENSE_DELTAS[0])
    device = add_peer(fleet.swarm, "seed1", 0.0, adopt=True, weight=1)
    fleet.swarm.run_rounds(8)
    fleet.start_phone("seed1")
    fleet.suspend_peers("seed", "phone2", "phone3")
    fleet.stop_phones("seed1")
    fleet.start_phones(fleet.names[:2])
    fleet.start_phone("phone1").take_steps(10, 4 * DENSE_DELTAS[1])
    fleet.swarm.run_rounds(12)
    second = fleet.get_estimate("phone1")
    device.start()
    fleet.swarm.run_rounds(40)
    fleet.check_model(compute_merge(first, 10, second, 10))
