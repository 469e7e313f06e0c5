"""The trainer against the simulator, whose oracle checks every batch. All peers join with w = 1 and a weight of 1."""

from functools import partial

import pytest

from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, wait_until
from tests.training.simulated_peer import Phone


@pytest.fixture
def swarm():
    return create_swarm("abcdef")


@pytest.fixture
def open_phone(monkeypatch, swarm):
    return partial(Phone, monkeypatch, swarm)


def start_training(*phones):
    """Submit a zero step. Only a first step is scaled as if every idle peer were starting to train too."""
    for phone in phones:
        phone.take_steps(1, 0.0)


def read_settled_value(swarm):
    swarm.run_rounds(30)
    values = [device.get_estimate().tensors["w"][0] for device in swarm.devices.values()]
    assert min(values) == pytest.approx(max(values), rel=1e-3)
    return values[0]


def test_one_update_a_round_moves_the_estimate_in_full_although_five_peers_do_not_train(swarm, open_phone):
    phone = open_phone("a")
    start_training(phone)
    first_round_index = phone.trainer.swarm_round_index
    phone.take_steps(10)
    assert phone.trainer.swarm_round_index - first_round_index in (10, 11)
    assert phone.trainer.mixed_estimate.tensors["w"] == pytest.approx(11, rel=1e-3)
    assert_converges_to(swarm, 11)


@pytest.mark.parametrize("duration_rounds", [0.6, 1.0, 2.5])
def test_long_intervals_overlap_with_mixing_and_lose_nothing(swarm, open_phone, duration_rounds):
    phone = open_phone("a")
    start_training(phone)
    start_time = swarm.scheduler.now
    phone.take_steps(10, duration_rounds=duration_rounds)
    assert (swarm.scheduler.now - start_time) / swarm.period_s == pytest.approx(10 * max(1, duration_rounds), abs=1.5)
    assert_converges_to(swarm, 11)


@pytest.mark.parametrize("round_count", [12, 120])
@pytest.mark.parametrize("restart_count", [0, 3])
@pytest.mark.parametrize("state", ["running", "suspended", "fenced"])
def test_all_that_a_phone_trained_alone_is_worth_at_most_one_update(
    swarm, open_phone, state, restart_count, round_count
):
    device = swarm.devices["f"]
    if state == "suspended":
        device.hand_over(100, is_permanent=False)
        wait_until(swarm, lambda: device.node is None)
    swarm.network.set_partition({"f"})
    if state == "suspended":
        device.start()
    elif state == "fenced":
        restart_peer(swarm, "f")
    phone = open_phone("f", mix_timeout_rounds=2)
    for _ in range(restart_count):
        phone.take_steps(round_count // 4, duration_rounds=1)
        restart_peer(swarm, "f")
        phone = open_phone("f", mix_timeout_rounds=2)
    phone.take_steps(round_count - phone.trainer.step_count, duration_rounds=1)
    # At most one step is outside the model: the update that was saved before the peer knew that it was cut off.
    assert round_count <= phone.model["w"][0] <= round_count + 1
    assert not phone.trainer.mixed_estimate.is_current
    swarm.network.heal()
    phone.take_steps(30, 0.0, duration_rounds=1)
    assert 1 - 1e-3 <= read_settled_value(swarm) <= 1 + 1 / 6 + 1e-3
    assert phone.model["w"] == pytest.approx(device.get_estimate().tensors["w"], rel=1e-3)


def test_a_short_absence_counts_as_the_mean_of_its_intervals_once(swarm, open_phone):
    swarm.network.set_partition({"f"})
    restart_peer(swarm, "f")
    phone = open_phone("f")
    for step_size in (1, 2, 9):
        phone.model["w"] += step_size
        assert phone.trainer.synchronize() and phone.trainer.synchronize()
    swarm.network.heal()
    for _ in range(2):
        restart_peer(swarm, "f")
        open_phone("f").take_steps(5, 0.0)
    assert_converges_to(swarm, 1 + (1 + 2 + 9) / 3 / 6)


@pytest.mark.parametrize(("rebase", "min_value", "max_value"), [(False, 50.9, 51.1), (True, 59, 61)])
def test_a_peer_back_from_a_long_absence_hardly_pulls_the_average_back(swarm, open_phone, rebase, min_value, max_value):
    swarm.devices["f"].stop()
    other_phone = open_phone("a")
    start_training(other_phone)
    other_phone.take_steps(60)
    swarm.devices["f"].start()
    phone = open_phone("f", rebase=rebase)
    phone.take_steps(20, 0.0)
    assert phone.trainer.counters["rebases"] == rebase
    settled_value = read_settled_value(swarm)
    assert min_value <= settled_value <= max_value
    start_training(phone)
    phone.take_steps(5)
    assert_converges_to(swarm, settled_value + 5)
    assert phone.trainer.counters["rebases"] == rebase


def test_the_next_update_is_weighted_by_the_new_amount_of_data(swarm, open_phone):
    first, second = open_phone("a"), open_phone("b")
    start_training(first, second)
    second.trainer.weight = 3
    second.take_steps(1, 8.0)
    first.take_steps(1, 4.0)
    assert_converges_to(swarm, 1 + (3 * 8 + 4) / 4)
    assert open_phone("b").trainer.weight == 3


def test_an_interrupt_before_the_publish_defers_nothing(swarm, open_phone):
    phone = open_phone("a")
    phone.take_steps(1, 0.0)
    swarm.scheduler.call_later(0.3 * swarm.period_s, phone.trainer.interrupt)
    phone.take_steps(1, 6.0)
    phone.model["w"] += 6
    assert phone.trainer.synchronize()
    assert phone.trainer.counters == {"updates": 3}
    assert_converges_to(swarm, 13)


def test_a_late_joiner_reads_the_swarms_round_count(swarm, open_phone):
    swarm.run_rounds(60)
    add_peer(swarm, "g")
    swarm.run_rounds(0.1)
    late_round_index = open_phone("g").trainer.swarm_round_index
    assert late_round_index == open_phone("a").trainer.swarm_round_index >= 60
