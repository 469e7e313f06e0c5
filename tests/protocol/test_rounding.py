"""Rounding neither hides nor magnifies an update, also while every peer updates in every round."""

import numpy as np
import pytest

from pushsum.base.toml_files import parse_settings
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import UploadOffer
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, sum_counter, wait_until
from tests.protocol.test_publication import is_published

SIZE = 4096
SEVERAL_GROUPS = {"group_size": 5, "min_aggregation_count": 3}
MODES = pytest.mark.parametrize(
    "settings", [{}, {"upload_mode": "plain"}, SEVERAL_GROUPS], ids=["masked", "plain", "several_groups"]
)
FORMER_DEFAULTS = {"budget_bytes_per_parameter": 1.0, "relay_bytes_per_parameter": 16.0, "coarse_step_ratio": 1.2}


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
                assert change == pytest.approx(receipts.pop(key).scale / 241, rel=0.05)
    assert not receipts


def test_the_noise_of_gossip_between_many_groups_does_not_hide_a_light_update():
    swarm, model, rng = create_weighted_swarm([30.0] * 19 + [1.0], group_size=4, upload_mode="plain", stripe_count=1)
    for indexes in np.arange(30).reshape(3, 10):
        for index in range(19):
            swarm.submit_update(f"p{index}", draw_dense_update(rng))
        receipt = swarm.submit_update("p19", build_sparse_update(indexes))
        wait_until(
            swarm, lambda receipt=receipt: swarm.devices["p19"].node.core.is_serving_update(receipt.update_index)
        )
        change = (read_values(swarm, "p19") - model)[indexes]
        assert change == pytest.approx(change.mean(), rel=0.04)
        assert change.mean() > 0.5 / 571


@MODES
def test_a_sparse_update_of_a_heavy_peer_is_not_magnified(settings):
    swarm, model, rng = create_weighted_swarm([1.0] * 8 + [1000.0], **settings)
    for round_indexes in rng.permutation(SIZE)[:108].reshape(12, 9):
        for name, index in zip(swarm.devices, round_indexes, strict=True):
            swarm.submit_update(name, build_sparse_update(index))
        swarm.run_rounds(1)
        assert (read_values(swarm, "p0") - model).max() <= 1
    assert (read_values(swarm, "p0") - model).max() == pytest.approx(1000 / 1008, abs=1e-3)


@pytest.mark.parametrize("settings", [{}, FORMER_DEFAULTS, {"upload_mode": "plain", "coarse_step_ratio": 2.4}])
def test_steps_that_each_reach_the_optimum_converge(settings):
    swarm, _, rng = create_weighted_swarm([1.0] * 8, **settings)
    optimum = rng.standard_normal(SIZE)
    for _ in range(8):
        for name in swarm.devices:
            swarm.submit_update(name, {"w": optimum - read_values(swarm, name)}, as_step=True)
        for device in swarm.devices.values():
            wait_until(
                swarm, lambda device=device: device.get_status().settled_update_index == device.state.receipts.count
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


def test_a_publish_with_the_corrections_of_returning_peers_has_the_update():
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


@pytest.mark.parametrize("settings", [{}, FORMER_DEFAULTS])
def test_the_default_byte_limit_fits_an_update_in_every_round(settings):
    swarm, _, rng = create_weighted_swarm([1.0] * 4, 80_000, stripe_count=4, min_aggregation_count=3, **settings)
    for count in range(1, 13):
        for name in swarm.devices:
            swarm.submit_update(name, draw_dense_update(rng, 80_000))
        swarm.run_rounds(1)
        assert all(each.get_status().mixed_update_index == count for each in swarm.devices.values())
    assert sum_counter(swarm, "upload_bytes_sent") > 1.3 * 4 * 12 * 80_000


def test_only_the_byte_limits_that_earlier_releases_wrote_by_default_are_raised():
    first_release = {"round_period_s": 10.0, "staleness_limit_rounds": 40, "departure_timeout_s": 3600.0}
    first_release |= {"agreement_tolerance": 1e-5, "share_encoding": "lattice", "mixing": "auto", "group_size": 48}
    for values, expected in [
        (FORMER_DEFAULTS, (4, 64)),
        (first_release | {"budget_bytes_per_parameter": 1.0}, (4, 64)),
        (FORMER_DEFAULTS | {"budget_bytes_per_parameter": 0.5, "relay_bytes_per_parameter": 20}, (0.5, 20)),
        (FORMER_DEFAULTS | {"coarse_step_ratio": SwarmSettings().coarse_step_ratio}, (1, 16)),
        ({"budget_bytes_per_parameter": 1.0}, (1, 64)),
    ]:
        get_limit = parse_settings(values, "swarm.toml").get_byte_limit
        assert (get_limit("budget_bytes_per_parameter"), get_limit("relay_bytes_per_parameter")) == expected


def test_offers_keep_an_owner_of_an_earlier_release_from_rounding_coarsely():
    swarm, _, rng = create_weighted_swarm([1.0] * 4)
    messages = []
    swarm.network.intercept = lambda sender, receiver, message: messages.append(message) or message
    swarm.submit_update("p0", draw_dense_update(rng), as_step=True)
    swarm.run_rounds(1)
    offers = [each for each in messages if isinstance(each, UploadOffer)]
    assert offers and all(each.needs_fine_rounding and not each.tensor_ratios for each in offers)
