"""Fleet metrics while peers switch to a new generation."""

import numpy as np
import pytest

from tests.metrics.support import create_fleet, read_windows, record_losses, run_until_round
from tests.protocol.support import add_peer

LOSES_METRICS = pytest.mark.xfail(
    reason="L1221: a window finishes without the peers that are still in the former generation",
    strict=True,
    raises=AssertionError,
)


@pytest.mark.parametrize("has_generation", [False, pytest.param(True, marks=LOSES_METRICS)])
def test_a_window_has_the_values_of_a_peer_on_a_slow_link(has_generation):
    swarm = create_fleet("abcd", size=100_000)
    slow_device = add_peer(swarm, "e", link_slowdown=500)
    run_until_round(swarm, 61)
    if has_generation:
        model = swarm.workload.get_model(0)
        swarm.publish_generation("a", model | {"w": np.random.default_rng(0).normal(size=model["w"].shape)})
    record_losses(swarm, "abcde")
    run_until_round(swarm, 120)
    if slow_device.get_status().generation != has_generation:
        pytest.fail("the slow peer has not switched")
    assert read_windows(swarm, "a")[66].metrics["loss"].example_count == pytest.approx(15)
