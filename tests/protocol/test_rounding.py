"""Rounding neither hides nor magnifies an update, also while every peer updates in every round."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.faults import is_published
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, wait_until

SIZE = 4096
MODES = pytest.mark.parametrize(
    "settings", [{}, {"upload_mode": "plain"}, {"min_aggregation_count": 3}], ids=["masked", "plain", "several_batches"]
)


def create_weighted_swarm(weights, size=SIZE, **settings):
    """Return a converged swarm of the peers p0, p1, ..., their common model, and a random generator."""
    rng = np.random.default_rng(0)
    model = 0.01 * rng.standard_normal(size)
    swarm = create_swarm("", workload=FixedWorkload({"w": model}), **settings)
    for index, weight in enumerate(weights):
        add_peer(swarm, f"p{index}", None, weight=weight)
    wait_for_convergence(swarm)
    swarm.run_rounds(4.1)
    return swarm, model, rng


def draw_dense_update(rng, size=SIZE):
    """Return an update that leaves the first and the last 100 values unchanged."""
    return {"w": np.pad(0.1 * rng.standard_normal(size - 200), 100)}


def build_sparse_update(indexes):
    return {"w": np.isin(np.arange(SIZE), indexes).astype(np.float64)}


def read_values(swarm, name):
    return swarm.devices[name].get_estimate().tensors["w"]


def test_authors_send_their_remainders_once_a_step_has_shrunk_the_tensor():
    rng = np.random.default_rng(0)
    model, updates = rng.integers(-32, 33, (64, 64)) / 16, 0.01 * rng.standard_normal((4, 64, 64))
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": model}))
    swarm.submit_update("a", {"w": 0 * model}, as_step=True)
    swarm.run_rounds(3)
    for name, update in zip("abcd", updates, strict=True):
        swarm.submit_update(name, {"w": update})
    swarm.run_rounds(10)
    swarm.submit_update("a", {"w": -model}, as_step=True)
    swarm.run_rounds(8)
    target = updates.mean(axis=0)
    assert np.linalg.norm(read_values(swarm, "b") - target) < 1e-3 * np.linalg.norm(target)


@MODES
@pytest.mark.parametrize("as_step", [False, True])
def test_a_light_peer_has_its_whole_update_once_that_is_published(settings, as_step):
    swarm, model, rng = create_weighted_swarm([30.0] * 8 + [1.0], **settings)
    receipts = {}
    for round_index in range(10):
        for index in range(8):
            swarm.submit_update(f"p{index}", draw_dense_update(rng), as_step=as_step)
        indexes = (round_index, SIZE - 1 - round_index)
        receipt = swarm.submit_update("p8", build_sparse_update(indexes), as_step=as_step)
        if round_index < 7:
            receipts[indexes] = receipt
        for _ in range(10):
            swarm.run_rounds(0.1)
            for key in [key for key, each in receipts.items() if is_published(swarm.devices["p8"], each)]:
                change = (read_values(swarm, "p8") - model)[list(key)]
                scale = swarm.devices["p8"].get_receipt(receipts.pop(key).update_id).scale
                assert change == pytest.approx(scale / 241, rel=0.05)
    assert not receipts


def test_the_noise_of_many_batches_does_not_hide_a_light_update():
    swarm, model, rng = create_weighted_swarm(
        [30.0] * 19 + [1.0], min_aggregation_count=3, upload_mode="plain", stripe_count=1
    )
    for indexes in np.arange(30).reshape(3, 10):
        for index in range(19):
            swarm.submit_update(f"p{index}", draw_dense_update(rng))
        receipt = swarm.submit_update("p19", build_sparse_update(indexes))
        wait_until(swarm, lambda receipt=receipt: is_published(swarm.devices["p19"], receipt))
        change = (read_values(swarm, "p19") - model)[indexes]
        assert change == pytest.approx(change.mean(), rel=0.04)
        assert change.mean() == pytest.approx(1 / 571, rel=0.04)


@MODES
def test_a_sparse_update_of_a_heavy_peer_is_not_magnified(settings):
    swarm, model, rng = create_weighted_swarm([1.0] * 8 + [1000.0], **settings)
    for round_indexes in rng.permutation(SIZE)[:108].reshape(12, 9):
        for name, index in zip(swarm.devices, round_indexes, strict=True):
            swarm.submit_update(name, build_sparse_update(index))
        swarm.run_rounds(1)
        assert (read_values(swarm, "p0") - model).max() <= 1
    assert (read_values(swarm, "p0") - model).max() == pytest.approx(1000 / 1008, abs=1e-3)


@MODES
def test_steps_that_each_reach_the_optimum_converge(settings):
    swarm, _, rng = create_weighted_swarm([1.0] * 8, **settings)
    optimum = rng.standard_normal(SIZE)
    for _ in range(8):
        for name in swarm.devices:
            swarm.submit_update(name, {"w": optimum - read_values(swarm, name)}, as_step=True)
        for device in swarm.devices.values():
            wait_until(
                swarm, lambda device=device: device.get_status().mixed_update_index == device.state.receipts.count
            )
    assert np.linalg.norm(read_values(swarm, "p0") - optimum) < 1e-3 * np.linalg.norm(optimum)


@pytest.mark.parametrize("upload_mode", ["masked", "plain"])
def test_lost_disks_take_no_part_of_published_updates_and_leave_no_noise(upload_mode):
    swarm, model, rng = create_weighted_swarm([1.0] * 10, upload_mode=upload_mode)
    expected = model.copy()
    for _ in range(5):
        for name in swarm.devices:
            swarm.submit_update(name, delta := draw_dense_update(rng))
            expected += delta["w"] / 10
        swarm.run_rounds(1)
    assert all(each.get_status().mixed_update_index == 5 for each in swarm.devices.values())
    for index in range(2, 10):
        swarm.destroy_disk(f"p{index}")
    wait_for_convergence(swarm)
    assert np.linalg.norm(read_values(swarm, "p0") - expected) < 2e-3 * np.linalg.norm(expected)


def test_an_update_is_published_whole_while_peers_return():
    swarm, model, rng = create_weighted_swarm([1.0] * 6, upload_mode="plain")
    absent = [swarm.devices[f"p{index}"] for index in range(2, 6)]
    for device in absent:
        device.stop()
    for _ in range(6):
        swarm.run_rounds(1)
        swarm.submit_update("p0", {"w": 30 * draw_dense_update(rng)["w"]})
    for device in absent:
        device.start()
    for index in range(4):
        indexes = [index, SIZE - 1 - index]
        receipt = swarm.submit_update("p1", build_sparse_update(indexes))
        wait_until(swarm, lambda receipt=receipt: is_published(swarm.devices["p1"], receipt))
        assert (read_values(swarm, "p1") - model)[indexes].min() > 0.9 / 6


def test_a_sparse_update_is_published_although_its_rms_is_below_the_tolerance():
    swarm, model, _ = create_weighted_swarm([1.0] * 3)
    receipt = swarm.submit_update("p0", {"w": 3e-4 * build_sparse_update(0)["w"]})
    wait_until(swarm, lambda: is_published(swarm.devices["p0"], receipt))
    assert (read_values(swarm, "p0") - model)[0] == pytest.approx(1e-4, rel=0.15)


def test_a_large_update_is_published_in_every_round():
    swarm, _, rng = create_weighted_swarm([1.0] * 4, 80_000, stripe_count=4, min_aggregation_count=3)
    for count in range(1, 13):
        for name in swarm.devices:
            swarm.submit_update(name, draw_dense_update(rng, 80_000))
        swarm.run_rounds(1)
        assert all(each.get_status().mixed_update_index == count for each in swarm.devices.values())
