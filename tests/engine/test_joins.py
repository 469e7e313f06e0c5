"""Joined models that are equal are averaged exactly, and are not uploaded."""

import numpy as np

from tests.engine.swarm import Node, Swarm


def test_equal_models_send_no_mass_and_another_one_is_averaged_with_them(monkeypatch):
    model = np.random.default_rng(0).standard_normal(1024).astype(np.float32)
    monkeypatch.setattr(Node, "create_marker", lambda _: model)
    swarm = Swarm()
    for index in range(12):
        swarm.add_node(0.3 + index)
    swarm.run_rounds(8)
    assert all(node.engine.is_current and np.array_equal(node.engine.get_estimate(), model) for node in swarm.nodes)
    assert not any(len(node.state.accounts[0].compute_total().model_mass) for node in swarm.nodes)
    monkeypatch.setattr(Node, "create_marker", lambda _: 3 * model)
    swarm.add_node(sum(node.weight for node in swarm.nodes))
    swarm.run_rounds(8)
    assert all(np.allclose(node.engine.get_estimate(), 2 * model, atol=2e-3) for node in swarm.nodes)
