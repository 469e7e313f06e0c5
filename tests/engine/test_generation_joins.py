"""A peer that joins a trained swarm does not move its model, in any generation."""

import numpy as np
import pytest

from tests.protocol.support import FixedWorkload, add_peer, create_swarm


@pytest.mark.parametrize("generation_count", [0, 1])
def test_a_heavy_join_does_not_dilute_the_updates_of_a_trained_swarm(generation_count):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    for _ in range(generation_count):
        swarm.publish_generation("a")
        swarm.run_rounds(8)
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(8)
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3, rel=1e-3)
    add_peer(swarm, "heavy", 7.0, weight=1000.0)
    swarm.run_rounds(12)
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3, rel=1e-3)
