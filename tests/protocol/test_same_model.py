"""No current estimate magnifies an update. The oracle reads each update's marker after every batch."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import TARGET_ERROR, complete_handover, wait_for_convergence
from pushsum.wire.messages.reports import NeighborReport
from tests.protocol.faults import (
    assert_stays_within,
    drop_messages,
    for_each_mixing,
    wait_for_phase,
)
from tests.protocol.scenarios import (
    choose_adoption_workload,
    for_each_upload_mode,
)
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    submit_update,
)


def test_a_resumed_slow_peer_does_not_magnify_a_pending_update():
    swarm = create_swarm("a")
    add_peer(swarm, "b", slowdown=10)
    resumed = add_peer(swarm, "c", slowdown=10, is_dial_only=True)
    swarm.run_rounds(30)
    complete_handover(swarm, "c", is_permanent=False)
    resumed.start()
    swarm.devices["a"].stop()
    submit_update(swarm, "b", 3.0)
    swarm.run_rounds(12)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)


@for_each_mixing
def test_adopting_peers_do_not_multiply_an_unmixed_update(mixing):
    swarm = create_swarm("abcde", mixing=mixing, workload=choose_adoption_workload(mixing))
    add_peer(swarm, "heavy", weight=1000.0)
    wait_for_convergence(swarm)
    submit_update(swarm, "heavy", 1.0)
    adopters = []
    for index in range(7):
        swarm.run_rounds(0.4)
        adopters.append(add_peer(swarm, f"adopter{index}", 0.0, weight=10 ** (index / 2), adopt=True))
    wait_for_convergence(swarm)
    for device in adopters:
        assert 0.99 <= device.node.core.get_join_receipt().adopted_tensors["w"].mean() <= 2.01
        assert 1.4 <= device.get_estimate().tensors["w"].mean() <= 2.01


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_an_owner_that_loses_a_heavy_author_does_not_magnify_its_upload(upload_mode):
    swarm = create_swarm("abc", stripe_count=1, upload_mode=upload_mode)
    heavy = add_peer(swarm, "heavy", weight=997.0, is_dial_only=True)
    wait_for_convergence(swarm)
    submit_update(swarm, "heavy", 1.0)
    wait_for_phase(swarm, "upload")
    swarm.run_rounds(0.02)
    heavy.stop()
    assert_converges_to(swarm, 1.997, "abc")
    heavy.start()
    assert_converges_to(swarm, 1.997)


def test_a_heavy_phone_that_meets_only_new_peers_does_not_magnify_its_update():
    swarm = create_swarm("a")
    heavy = add_peer(swarm, "heavy", weight=97.0)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    swarm.devices["a"].stop()
    add_peer(swarm, "b")
    add_peer(swarm, "c")
    heavy.start()
    submit_update(swarm, "heavy", 1.0)
    assert_stays_within(swarm, 1.0, 2.0, 10)
    assert swarm.devices["b"].get_estimate().is_current
    swarm.devices["a"].start()
    assert_converges_to(swarm, 1.97)


def test_coding_error_never_makes_a_variance_negative():
    rng = np.random.default_rng(0)
    variance = np.where(np.arange(512) < 8, 1e-12, rng.uniform(1, 100, 512))
    models = [
        {
            "bn.running_var": (variance * rng.uniform(0.95, 1.05, 512)).astype(np.float32),
            "conv.weight": rng.standard_normal(5000, np.float32),
        }
        for _ in range(5)
    ]
    swarm = create_swarm("", workload=FixedWorkload(*models))
    devices = [add_peer(swarm, name, None) for name in "abcde"]
    for _ in range(40):
        swarm.run_rounds(0.25)
        assert min(device.get_estimate().tensors["bn.running_var"].min() for device in devices) >= 0
    wait_for_convergence(swarm)


def test_stale_peers_exchange_reports_before_they_are_current_again():
    swarm = create_swarm("abcd", staleness_limit_rounds=6)
    for device in swarm.devices.values():
        device.pause()
    swarm.run_rounds(7)
    drop_messages(swarm, NeighborReport)
    for device in swarm.devices.values():
        device.resume()
    swarm.run_rounds(1)
    assert not any(device.get_estimate().is_current for device in swarm.devices.values())
    swarm.network.intercept = None
    assert assert_converges_to(swarm, 1.0) <= 2


@for_each_upload_mode
def test_the_stop_of_another_peer_does_not_magnify_the_update_of_a_resumed_heavy_phone(upload_mode):
    swarm = create_swarm("a", stripe_count=1, upload_mode=upload_mode)
    other = add_peer(swarm, "other", weight=8.0, is_dial_only=True)
    heavy = add_peer(swarm, "heavy", weight=90.0, is_dial_only=True)
    add_peer(swarm, "b", is_dial_only=True)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    wait_for_convergence(swarm)
    heavy.start()
    swarm.run_rounds(4)
    other.stop()
    submit_update(swarm, "heavy", 1.0)
    assert_stays_within(swarm, 1.0, 1.9, 4)
    other.start()
    assert_converges_to(swarm, 1.9)


@for_each_upload_mode
def test_slow_survivors_hold_no_remainder_of_a_tensor_that_has_shrunk(upload_mode):
    rng, size = np.random.default_rng(0), 300
    swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(size)}), stripe_count=1, upload_mode=upload_mode)
    for name in "abc":
        swarm.add_host(name, ["a"], slowdown=1.0 if name == "a" else 10.0)
        swarm.add_peer(name, model={"w": rng.normal(0, 100, size)})
    wait_for_convergence(swarm)
    for name in "bc":
        swarm.submit_update(name, {"w": rng.normal(0, 100, size)})
    swarm.run_rounds(25)
    swarm.add_host("heavy", ["a"])
    heavy = swarm.add_peer("heavy", model={"w": rng.normal(0, 1, size)}, weight=1000.0)
    wait_for_convergence(swarm)
    average = heavy.get_estimate().tensors["w"]
    heavy.stop()
    for _ in range(25):
        swarm.run_rounds(1)
        error = np.linalg.norm(swarm.devices["a"].get_estimate().tensors["w"] - average)
        assert error <= TARGET_ERROR * np.linalg.norm(average)
    assert swarm.devices["a"].get_estimate().is_current
