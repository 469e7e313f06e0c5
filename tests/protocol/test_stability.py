"""A converged swarm keeps its average when most of its weight stops."""

import numpy as np
import pytest

from pushsum.testing.simulator.stability import TARGET_ERROR
from pushsum.testing.simulator.swarm_checks import start_stability_check, wait_for_convergence
from tests.protocol.support import FixedWorkload, create_swarm
from tests.protocol.test_sum_recovery import assert_has_updates, start_updates

SIZE = 300


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_slow_survivors_hold_no_remainder_of_a_tensor_that_has_shrunk(upload_mode):
    rng = np.random.default_rng(0)
    swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(SIZE)}), stripe_count=1, upload_mode=upload_mode)
    for name in "abc":
        swarm.add_host(name, ["a"], slowdown=1.0 if name == "a" else 10.0)
        swarm.add_peer(name, model={"w": rng.normal(0, 100, SIZE)})
    wait_for_convergence(swarm)
    for name in "bc":
        swarm.submit_update(name, {"w": rng.normal(0, 100, SIZE)})
    swarm.run_rounds(25)
    swarm.add_host("heavy", ["a"])
    heavy = swarm.add_peer("heavy", model={"w": rng.normal(0, 1, SIZE)}, weight=1000.0)
    wait_for_convergence(swarm)
    average = heavy.get_estimate().tensors["w"]
    heavy.stop()
    for _ in range(25):
        swarm.run_rounds(1)
        error = np.linalg.norm(swarm.devices["a"].get_estimate().tensors["w"] - average)
        assert error <= TARGET_ERROR * np.linalg.norm(average)
    assert swarm.devices["a"].get_estimate().is_current


def test_a_swarm_is_not_settled_before_a_lost_owners_sums_are_recovered():
    swarm, owner, survivors = start_updates("abcdefgh", group_size=5)
    swarm.run_rounds(0.45)
    swarm.destroy_disk(owner)
    assert start_stability_check(swarm)
    assert_has_updates(swarm, survivors, "abcdefgh")
    swarm.run_rounds(40)
