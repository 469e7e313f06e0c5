"""The trainer in the simulator. All peers join with w = 1 and a weight of 1."""

from functools import partial

import pytest

from tests.protocol.support import add_peer, restart_peer, wait_until
from tests.training.simulated_peer import Phone, assert_converges_to, create_swarm


@pytest.fixture
def swarm(mixing):
    return create_swarm("abcdef", mixing=mixing)


@pytest.fixture
def open_phone(monkeypatch, swarm):
    return partial(Phone, monkeypatch, swarm)


def read_settled_value(swarm):
    swarm.run_rounds(30)
    values = [device.get_estimate().tensors["w"][0] for device in swarm.devices.values()]
    assert min(values) == pytest.approx(max(values), rel=1e-3)
    return values[0]


def test_one_update_a_round_moves_the_estimate_in_full_although_five_peers_do_not_train(swarm, open_phone):
    phone = open_phone("a")
    first_round_index = phone.trainer.swarm_round_index
    phone.take_steps(10)
    assert phone.trainer.swarm_round_index - first_round_index in (10, 11)
    assert phone.trainer.mixed_estimate.tensors["w"] == pytest.approx(11, rel=1e-3)
    assert_converges_to(swarm, 11)


@pytest.mark.parametrize("duration_rounds", [0.6, 1.0, 2.5])
def test_long_intervals_overlap_with_mixing_and_lose_nothing(swarm, open_phone, duration_rounds):
    phone = open_phone("a")
    start_time = swarm.scheduler.now
    phone.take_steps(10, duration_rounds=duration_rounds)
    assert (swarm.scheduler.now - start_time) / swarm.period_s == pytest.approx(10 * max(1, duration_rounds), abs=1.5)
    assert_converges_to(swarm, 11)


@pytest.mark.parametrize("round_count", [12, 120])
@pytest.mark.parametrize("restart_count", [0, 3])
@pytest.mark.parametrize("state", ["running", "suspended", "restarted"])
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
    elif state == "restarted":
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
    assert 1 - 1e-3 <= read_settled_value(swarm) <= 2 + 1e-3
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
    assert_converges_to(swarm, 1 + (1 + 2 + 9) / 3)


def test_a_peer_back_from_a_long_absence_does_not_pull_the_model_back(swarm, open_phone):
    swarm.devices["f"].stop()
    open_phone("a").take_steps(60)
    swarm.devices["f"].start()
    phone = open_phone("f")
    assert phone.model["w"] == pytest.approx(61)
    phone.take_steps(20, 0.0)
    assert read_settled_value(swarm) == pytest.approx(61)
    phone.take_steps(5)
    # The trainer of the first peer is absent, and counts as a step of zero.
    assert_converges_to(swarm, 61 + 5 / 2)


def test_the_next_update_is_weighted_by_the_new_amount_of_data(swarm, open_phone):
    first, second = open_phone("a"), open_phone("b")
    second.trainer.weight = 3
    second.take_steps(1, 8.0)
    first.take_steps(1, 4.0)
    assert_converges_to(swarm, 1 + (3 * 8 + 4) / 4)
    assert open_phone("b").trainer.weight == 3


@pytest.mark.parametrize("method_name", ["synchronize", "suspend"])
def test_an_interrupt_before_the_publish_loses_nothing(swarm, open_phone, method_name):
    phone = open_phone("a")
    phone.trainer.interrupt()
    phone.model["w"] += 6
    assert phone.trainer.synchronize()
    phone.model["w"] += 6
    if method_name == "suspend":
        assert phone.trainer.suspend(6 * swarm.period_s)
        assert phone.trainer.counters == {"updates": 2}
    else:
        assert phone.trainer.synchronize()
        assert phone.trainer.counters == {"updates": 1, "deferred_updates": 1}
        swarm.run_rounds(2)
        assert open_phone("a").trainer.counters == {"updates": 1}
    assert_converges_to(swarm, 13)


def test_a_late_joiner_reads_the_swarms_round_count(swarm, open_phone):
    swarm.run_rounds(60)
    add_peer(swarm, "g")
    swarm.run_rounds(0.1)
    late_round_index = open_phone("g").trainer.swarm_round_index
    assert late_round_index == open_phone("a").trainer.swarm_round_index >= 60
