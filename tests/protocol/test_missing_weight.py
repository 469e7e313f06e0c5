"""What the remaining peers serve when most of the weight stops."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import is_published, wait_for_phase
from tests.protocol.support import FixedWorkload, add_peer, assert_converges_to, create_swarm, submit_update, wait_until

SIZE = 2048
MODEL = np.random.default_rng(0).standard_normal(SIZE).astype(np.float32)
PUBLIC_NAMES, PHONE_NAMES = ["a", "b"], ["x", "y", "z"]
DEPARTURE_TIMEOUT_ROUNDS = 20


def create_fleet(other_tensors=(), **settings):
    """Return two public peers of weight 1 and three phones of weight 5,000, which hold rounding remainders."""
    workload = FixedWorkload(dict(other_tensors, w=MODEL))
    swarm = create_swarm("", workload=workload, departure_timeout_s=10.0 * DEPARTURE_TIMEOUT_ROUNDS, **settings)
    for name in PUBLIC_NAMES + PHONE_NAMES:
        add_peer(swarm, name, None, weight=1.0 if name in PUBLIC_NAMES else 5000.0, is_dial_only=name in PHONE_NAMES)
    swarm.run_rounds(4)
    for seed, name in enumerate(swarm.devices, 1):
        swarm.submit_update(name, dict(other_tensors, w=np.random.default_rng(seed).normal(0, 0.1, SIZE)))
    wait_for_convergence(swarm)
    return swarm


def read_values(swarm):
    return swarm.devices["a"].get_estimate().tensors["w"].astype(np.float64)


def assert_stays_at(swarm, expected, round_count=2 * DEPARTURE_TIMEOUT_ROUNDS):
    for _ in range(round_count):
        swarm.run_rounds(1)
        assert np.linalg.norm(read_values(swarm) - expected) <= 1e-3 * np.linalg.norm(expected)
    assert swarm.devices["a"].get_estimate().is_current


def resume_without_other_phones(swarm):
    """Suspend phone x, stop the other phones, and start it again."""
    complete_handover(swarm, "x", is_permanent=False)
    swarm.run_rounds(3)
    for name in "yz":
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    swarm.devices["x"].start()
    swarm.run_rounds(6)
    return swarm.devices["x"]


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_remainders_are_not_magnified_when_all_phones_are_killed(upload_mode):
    swarm = create_fleet(upload_mode=upload_mode)
    expected = read_values(swarm)
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    assert_stays_at(swarm, expected)


def test_phones_that_were_suspended_during_an_update_leave_no_remainder_behind():
    swarm = create_fleet()
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=False)
    swarm.submit_update("a", {"w": np.random.default_rng(9).normal(0, 100, SIZE)})
    swarm.run_rounds(6)
    for name in PHONE_NAMES:
        swarm.devices[name].start()
    swarm.run_rounds(12)
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    assert_stays_at(swarm, swarm.target.compute_average())


def test_a_resumed_phone_neither_moves_the_estimate_nor_uploads():
    swarm = create_fleet()
    expected, phone = read_values(swarm), resume_without_other_phones(swarm)
    assert_stays_at(swarm, expected, 4 * DEPARTURE_TIMEOUT_ROUNDS)
    assert "uploads" not in phone.get_status().counters


@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize(("value", "settings"), [(0.3, {}), (3.0, {"staleness_limit_rounds": 6})])
def test_a_handover_publishes_an_update_at_its_part_of_all_joined_weight(is_permanent, value, settings):
    swarm = create_fleet(**settings)
    expected = read_values(swarm) + value * 5000 / 15_002
    resume_without_other_phones(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, value)})
    complete_handover(swarm, "x", is_permanent=is_permanent)
    assert_stays_at(swarm, expected, 10)
    for name in "yz" if is_permanent else "xyz":
        swarm.devices[name].start()
    assert_stays_at(swarm, expected, 30)


def test_steps_count_whole_beside_an_update_while_the_other_phones_are_stopped():
    swarm = create_fleet()
    expected, phone = read_values(swarm) + 0.1 + 3 * 0.1, resume_without_other_phones(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, 0.3)})
    for _ in range(3):
        swarm.submit_update("x", {"w": np.full(SIZE, 0.1)}, as_step=True)
        swarm.run_rounds(1)
    swarm.run_rounds(8)
    assert_stays_at(swarm, expected, 1)
    assert phone.get_status().mixed_update_index == 5
    for name in "yz":
        swarm.devices[name].start()
    assert_stays_at(swarm, expected, 10)


def test_an_update_of_one_tensor_does_not_move_another():
    swarm = create_fleet({"bias": np.ones(8, np.float32)})
    expected, phone = read_values(swarm), resume_without_other_phones(swarm)
    swarm.submit_update("x", {"bias": np.full(8, 1e-2), "w": np.zeros(SIZE)})
    assert_stays_at(swarm, expected)
    assert phone.get_estimate().tensors["bias"] == pytest.approx(2 + 1e-2 / 3, rel=1e-4)


def test_a_light_owner_does_not_magnify_a_heavy_upload_that_has_become_stale():
    swarm = create_fleet(upload_mode="plain", staleness_limit_rounds=6)
    expected = read_values(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, 0.3)})
    wait_for_phase(swarm, "upload", is_lost=True)
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    swarm.run_rounds(10)
    swarm.devices["x"].start()
    for _ in range(50):
        swarm.run_rounds(0.2)
        assert (read_values(swarm) - expected).mean() < 0.101
    assert_stays_at(swarm, expected + 0.1, 1)


def test_a_heavy_peer_publishes_with_only_a_new_peer():
    swarm = create_swarm("a", departure_timeout_s=5000.0)
    swarm.add_host("b", ["a", "heavy"])
    heavy = add_peer(swarm, "heavy", weight=98.0, seeds=["a", "b"])
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    swarm.devices["a"].stop()
    add_peer(swarm, "b")
    heavy.start()
    receipt = submit_update(swarm, "heavy", 1.0)
    wait_until(swarm, lambda: is_published(heavy, receipt), 20)
    assert_converges_to(swarm, 1.98)
