"""Values that float32 arithmetic would change: cancelled large updates, large integers and negative zeros."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import FixedWorkload, create_swarm, restart_peer


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("size", [32, 400])
def test_a_large_update_and_its_negation_leave_no_error(mixing, size):
    model, delta = (np.random.default_rng(0).normal(0, [[1], [1e7]], (2, size))).astype(np.float32)
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": model}), stripe_count=1, mixing=mixing)
    for values in (delta, -delta):
        swarm.submit_update("a", {"w": values})
        swarm.run_rounds(3)
    wait_for_convergence(swarm)
    assert swarm.devices["b"].get_estimate().tensors["w"] == pytest.approx(model, abs=5e-3)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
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
