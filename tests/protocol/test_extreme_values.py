"""Values that float32 arithmetic would change: cancelled large updates, large integers and negative zeros."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, restart_peer, sum_counter


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("size", [32, 400])
def test_a_large_update_and_its_negation_leave_no_error(mixing, size):
    model, delta = (np.random.default_rng(0).normal(0, [[1], [1e7]], (2, size))).astype(np.float32)
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": model}), stripe_count=1, mixing=mixing)
    for values in (delta, -delta):
        swarm.submit_update("a", {"w": values})
        swarm.run_rounds(3)
    wait_for_convergence(swarm)
    assert swarm.devices["b"].get_estimate().tensors["w"] == pytest.approx(model, abs=5e-3)


@pytest.mark.parametrize("settings", [{}, {"mixing": "pairs"}])
def test_large_integers_converge_to_the_rounded_mean_and_then_cost_nothing(settings):
    model = {"counter": np.array(2 * 10**9), "table": np.random.default_rng(0).integers(0, 2 * 10**9, (60, 60))}
    change = {"counter": np.array(10), "table": np.zeros((60, 60), np.int64)}
    change["table"][0], change["table"][-1, -1] = 10**6, 1
    swarm = create_swarm("abcdef", workload=FixedWorkload(model), **settings)
    swarm.submit_update("a", {name: 6 * values for name, values in change.items()})
    swarm.run_rounds(50)
    for device in swarm.devices.values():
        for name, values in device.get_estimate().tensors.items():
            np.testing.assert_array_equal(values, model[name] + change[name])
    sent_bytes = sum_counter(swarm, "payload_bytes_sent")
    swarm.run_rounds(5)
    assert sum_counter(swarm, "payload_bytes_sent") == sent_bytes


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("dtype", ["float16", "float32", "float64"])
def test_a_generation_keeps_its_negative_zeros(mixing, dtype):
    model = {"grid": np.array([-0.0, 0.0, 1, -2], dtype), "w": np.array([0.1, -0.0, 0.0, 1e-4], dtype)}
    swarm = create_swarm("ab", workload=FixedWorkload(model), mixing=mixing)
    swarm.publish_generation("a")
    wait_for_convergence(swarm)
    restart_peer(swarm, "b")
    wait_for_convergence(swarm)
    for device in swarm.devices.values():
        assert all(each.tobytes() == model[name].tobytes() for name, each in device.get_estimate().tensors.items())


@pytest.mark.parametrize("settings", [{}, {"mixing": "pairs"}])
@pytest.mark.parametrize("light_count", [1, 2, 7])
@pytest.mark.parametrize(("gap_rounds", "is_dial_only", "size"), [(4, False, 8), (0, False, 8), (4, True, 400)])
def test_the_join_of_far_heavier_peers_keeps_the_mass_of_light_ones(
    settings, light_count, gap_rounds, is_dial_only, size
):
    swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(size)}), **settings)
    for index in range(light_count + 2):
        is_light = index < light_count
        value, weight = (-1e8 * 2**29, 2**-29) if is_light else (0.0, 1e8)
        add_peer(swarm, f"p{index}", value, weight=weight, is_dial_only=is_dial_only and not is_light)
        swarm.run_rounds(gap_rounds)
    swarm.run_rounds(50)
    for device in swarm.devices.values():
        assert device.get_estimate().tensors["w"].mean() == pytest.approx(-light_count / 2, rel=1e-3)


def test_the_return_of_a_far_heavier_stale_peer_with_a_zero_tensor_changes_nothing():
    workload = FixedWorkload({"w": np.zeros(8), "bias": np.zeros(4)})
    swarm = create_swarm("ab", workload=workload, stripe_count=1, staleness_limit_rounds=6)
    heavy = add_peer(swarm, "heavy", 0.0, weight=1e5, is_dial_only=True)
    swarm.run_rounds(5)
    heavy.stop()
    swarm.run_rounds(40)
    swarm.submit_update("a", {"w": np.full(8, 10.0), "bias": np.ones(4)})
    swarm.run_rounds(40)
    expected = swarm.devices["a"].get_estimate().tensors["w"]
    assert expected == pytest.approx(10 / (1e5 + 2), rel=1e-3)
    heavy.start()
    wait_for_convergence(swarm)
    np.testing.assert_array_equal(heavy.get_estimate().tensors["w"], expected)


def test_a_variance_far_below_the_rms_of_its_tensor_stays_positive():
    variances = np.geomspace(1, 1e-30, 4000)
    swarm = create_swarm("abcd", workload=FixedWorkload({"variance": variances}), stripe_count=1)
    for _ in range(3):
        for name in swarm.devices:
            swarm.submit_update(name, {"variance": -0.9 * variances})
        variances = 0.1 * variances
        wait_for_convergence(swarm)
        estimate = swarm.devices["a"].get_estimate().tensors["variance"]
        assert (estimate > 0).all()
        assert estimate == pytest.approx(variances, abs=1e-9)


@pytest.mark.parametrize(("shape", "compress"), [((9000,), False), ((40, 50), False), ((512, 256), True)])
def test_steps_keep_the_tiny_variances_of_a_large_tensor_positive(shape, compress):
    variances = np.geomspace(1, 1e-30, np.prod(shape))
    swarm = create_swarm("abc", workload=FixedWorkload({"norm.running_var": variances.reshape(shape)}), stripe_count=1)
    for update_id in "xy":
        options = {"delta": -0.9 * variances, "update_id": update_id, "as_step": True, "compress": compress}
        for device in swarm.devices.values():
            device.call(lambda core, now, options=options: core.submit_update(now=now, **options))
        variances = 0.1 * variances
        swarm.run_rounds(4)
        estimate = swarm.devices["a"].get_estimate().tensors["norm.running_var"].ravel()
        assert (estimate > 0).all()
        assert estimate == pytest.approx(variances, abs=1e-9)
